package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// salvage ends the ledger: it kills every process, and deletes every node's secrets. The operators of f+1 seats must then recover
// the whole order from the deposit. With fewer seats, or with the vault key and no audit key, they must get no trade.
func (p *play) salvage() {
	_, err := p.fetchDeposit()
	p.record.saw("deposit", "P67", err)
	if err != nil {
		return
	}
	err = p.keepLastReceipt()
	p.record.saw("last receipt", "P67", err)
	if err != nil {
		return
	}
	kill(slices.Concat(p.all, p.office))
	p.deleteSecrets()

	salvage := []any{"salvage", "--genesis", p.path("genesis.json"), "--roster", p.path("roster.json"), "--deposit", p.path("deposit"),
		"--receipt", p.path("last.receipt")}
	for _, n := range p.nodes {
		salvage = append(salvage, n.Dir)
	}
	for _, folder := range must(filepath.Glob(filepath.Join(archiveRoot(), "*"))) {
		salvage = append(salvage, folder)
	}
	var keys []any
	for _, file := range p.auditKeys() {
		keys = append(keys, "--audit-key", file)
	}
	parts, tooFew := p.openDeposit()
	refuses := func(op, promises, why string, flags []any) {
		output, err := sealed(slices.Concat(salvage, flags)...)
		refused := err != nil && strings.Contains(err.Error(), why)
		p.record.saw(op, promises, unless(refused && len(output) == 0, "it prints %d bytes, and ends as: %v", len(output), err))
	}
	if len(tooFew) > 0 {
		refuses("salvage with too few seats", "P68", "not_authorized", slices.Concat(tooFew, keys))
	}
	refuses("salvage with no audit key", "P65", "no_audit_key", parts)

	e := p.record.begin(event{Op: "salvage", Must: "P67"})
	output, err := sealed(slices.Concat(salvage, parts, keys)...)
	e.Items = recordedLines(output)
	p.record.end(e, err)
}

// keepLastReceipt writes that of the last trade which was settled, without which salvage calls no history whole.
func (p *play) keepLastReceipt() error {
	settled := recordedLines(must(os.ReadFile(p.path("settled.jsonl"))))
	if len(settled) == 0 {
		return errors.New("no trade was settled")
	}
	receipt, err := sealed("lookup", "--profile", p.path("members", settlement), settled[len(settled)-1].ID)
	check(os.WriteFile(p.path("last.receipt"), receipt, 0o600))
	return err
}

// fetchDeposit has the nodes give their newest deposit, and returns its epoch.
func (c *cluster) fetchDeposit() (epoch int, err error) {
	check(os.RemoveAll(c.path("deposit")))
	said, err := sealed("deposit", "--genesis", c.path("genesis.json"), "--out", c.path("deposit"))
	if err != nil {
		return 0, err
	}
	return numberIn(said, `deposit of epoch (\d+)`), nil
}

// openDeposit has operators open their parts until those cover f+1 seats. It returns the flags that name those parts, and all but the last.
func (p *play) openDeposit() (enough, tooFew []any) {
	seats := 0
	for _, dir := range must(filepath.Glob(p.path("operators", "*"))) {
		open := []any{"operator", "open-deposit", "--dir", dir, "--genesis", p.path("genesis.json"), "--deposit", p.path("deposit")}
		said, err := sealed(append(open, "--check")...)
		if err != nil { // it had no seat in that epoch
			continue
		}
		must(sealed(append(open, "--out", dir+".part")...))
		tooFew, enough = slices.Clone(enough), append(enough, "--part", dir+".part")
		if seats += numberIn(said, `opens (\d+) of`); seats > p.f() {
			break
		}
	}
	return enough, tooFew
}

func (p *play) deleteSecrets() {
	for _, n := range p.nodes {
		files := must(filepath.Glob(n.KeyFile + "*"))
		filepath.WalkDir(n.Dir, func(file string, _ fs.DirEntry, _ error) error {
			if strings.HasPrefix(filepath.Base(file), "secrets-") {
				files = append(files, file)
			}
			return nil
		})
		for _, file := range files {
			check(os.RemoveAll(file))
		}
	}
}

// numberIn returns the number that a pattern captures in a command's output.
func numberIn(output []byte, pattern string) int {
	match := regexp.MustCompile(pattern).FindSubmatch(output)
	if match == nil {
		fatal("%q does not match %s", output, pattern)
	}
	return must(strconv.Atoi(string(match[1])))
}
