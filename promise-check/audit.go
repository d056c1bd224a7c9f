package main

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// armTheRegulator grants the regulator one new trade for long enough to read it. Its client then keeps the audit key that is in force.
// Without that key, a read that dealers had wrongly served would still fail, and would look like their refusal.
func (p *play) armTheRegulator() {
	t := p.requireTrade("P16")
	if p.granted {
		p.grant(false, 0, 0)
	}
	p.grant(true, t.position, t.position)
	p.requireAnswer(event{Op: "granted read", ID: t.id, Must: "B7 P7 P66"}, p.load.regulator)
	p.grant(false, 0, 0)
}

// requireTrade returns a new trade, once it is saved.
func (p *play) requireTrade(promises string) trade {
	send, t := p.load.draft(pick(p.load.honest))
	await(time.Minute, func() bool {
		t.position = p.load.save(event{Op: "save"}, t, send).Position
		return t.position > 0
	})
	p.record.saw("one trade", promises, unless(t.position > 0, "it was not saved in a minute"))
	return t
}

// requireRefusal is called while every process is ready. A stranger's read must then come to not_authorized,
// which takes the denials of a quorum. No other error shows that dealers have withheld the trade.
func (p *play) requireRefusal() {
	for _, t := range p.load.sample(0, 1) {
		p.requireAnswer(event{Op: "refusal", ID: t.id, Must: "B8 P8", Want: "not_authorized"}, p.load.besides(t.author, t.to))
	}
}

// requireAnswer reads a trade until there is an answer, for up to a minute, and records how the last read ended.
func (p *play) requireAnswer(e event, m member) {
	e = p.record.begin(e)
	await(time.Minute, func() bool {
		read := p.load.read(event{ID: e.ID}, m)
		e.Who, e.Code, e.Error = read.Who, read.Code, read.Error
		return !noAnswer(&read)
	})
	p.record.end(e, nil)
}

// replaceAuditKey sets a second audit key while f pools are down, and kills everything in the round that this calls. The new
// committee must deposit. Dealers then serve a grant that lacks the new key, which must open the old trades and no new one.
func (p *play) replaceAuditKey() {
	l, holders := p.load, keysIn(p.path("authority"))
	auditor := p.newcomers("auditor", 1)[0]
	defer auditor.Close()
	if p.granted {
		p.grant(false, 0, 0)
	}
	b := p.killing(p.pools(p.f()))
	e := p.aim(b, "", nil)
	old, round := p.requireTrade("P16"), must(p.confirmedRound())
	firstDeposit, _ := p.fetchDeposit()

	oldKey, newKey := p.auditKeys()[0], p.path("authority", "audit-2.key")
	public := strings.TrimSpace(string(must(sealed("authority", "audit-key", "new", "--out", newKey))))
	check(p.enact(p.record, holders, []any{"--audit-key", newKey, "--grant", p.grantKey(settlement)}, "set-audit-key", public))
	time.Sleep(time.Duration(p.dice.IntN(2000)) * time.Millisecond)
	running := without(p.all, b.victims)
	kill(running)
	p.start(running)
	p.record.saw("new audit key", "B14 P66", p.awaitRoundAfter(round))
	deposited := await(3*time.Minute, func() bool {
		time.Sleep(500 * time.Millisecond)
		epoch, _ := p.fetchDeposit()
		return epoch > firstDeposit
	})
	p.record.saw("new deposit", "P67", unless(deposited, "the newest is still that of epoch %d", firstDeposit))

	recent := p.requireTrade("P66")
	for _, t := range []trade{old, recent} {
		l.read(event{ID: t.id, Must: "P7 P66"}, t.author)
		l.read(event{ID: t.id, Must: "P7 P66"}, t.to)
		l.read(event{Op: "auditor's read", ID: t.id, Must: "P66"}, l.settlement)
	}
	issuing := []any{"issue-grant", "--from", 1, p.grantKey(auditor.name)}
	revoking := []any{"revoke-grant", p.grantKey(auditor.name)}
	check(p.enact(p.record, holders, []any{"--audit-key", oldKey, "--lost-audit-key", public}, issuing...))
	l.read(event{Op: "auditor's read", ID: old.id, Must: "P66"}, auditor)
	l.read(event{Op: "auditor's read", ID: recent.id, Must: "P65 P66", Want: "no_audit_key"}, auditor)
	l.settleAs(event{Op: "keyless settlement", From: old.position, Last: recent.position, Must: "P65 P66", Want: "no_audit_key"}, auditor)
	check(p.decree(p.record, issuing...))
	l.read(event{Op: "auditor's read", ID: recent.id, Must: "P66"}, auditor)
	check(p.decree(p.record, revoking...))
	p.armTheRegulator()
	p.record.end(e, nil)
	b.undo()
}

// auditKeys returns the files of all the audit keys that the ledger has had.
func (c *cluster) auditKeys() []string { return must(filepath.Glob(c.path("authority", "audit*.key"))) }

// auditSecrets returns the secret of each audit key, as text and as bytes.
func (c *cluster) auditSecrets() (secrets [][]byte) {
	for _, file := range c.auditKeys() {
		match := regexp.MustCompile(`SEALED-AUDIT-KEY-1-([0-9a-f]{64})`).FindSubmatch(must(os.ReadFile(file)))
		if match == nil {
			fatal("%s has no audit key", file)
		}
		secrets = append(secrets, match[1], must(hex.DecodeString(string(match[1]))))
	}
	return secrets
}
