package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/draw"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// enacts orders a decree, or expects a refusal that changes nothing. Each state must survive a snapshot.
func enacts(t *testing.T, l *ledgertest.Ledger, want code.Code, note ledger.Note) {
	t.Helper()
	if err := l.State.Try(&note, l.State.Tip.TimeMs); code.Of(err) != want {
		t.Fatalf("got %v, want %q", err, want)
	}
	before := wire.Marshal(l.State.Handover)
	b := l.Add(notes(*wire.Clone(&note)))
	if ordered := len(b.Body.Notes) == 1; ordered != (want == "") || !ordered && !bytes.Equal(before, wire.Marshal(l.State.Handover)) {
		t.Fatalf("the block has %d notes, or a refusal has changed the state", len(b.Body.Notes))
	}
	l.State = wire.Clone(l.State)
	if err := wire.Clone(l.State.RegistryRecord()).Verify(&b.Header); err != nil {
		t.Fatal(err)
	}
}

func onNodes(l *ledgertest.Ledger, act ledger.Act, seat int, nodes ...committee.Node) ledger.Note {
	d := ledger.Decree{Act: act}
	for _, node := range nodes {
		d.Nodes = append(d.Nodes, ledger.SeatedNode{Seat: seat, Node: node})
	}
	return l.Decree(d)
}

func resigned(l *ledgertest.Ledger, note ledger.Note, s genesis.Succession, keys []*sign.PrivateKey) ledger.Note {
	d := wire.Clone(note.Decree)
	d.Succession, d.Endorsements = s, nil
	for _, key := range keys {
		d.Endorsements = append(d.Endorsements, genesis.Endorse(key, d.Digest(l.State.Ledger)))
	}
	return ledger.Note{Decree: d}
}

func TestVersionOneRefusesChangesOfTheConsortium(t *testing.T) {
	l := ledgertest.AtFirstVersion(t, 4)
	transfer, _ := l.Transfer()
	listed := l.Genesis.Pools[0][0]
	for _, note := range []ledger.Note{
		transfer, onNodes(l, ledger.AddNodes, 0, l.Newcomer("new")), onNodes(l, ledger.RetireNodes, 0, listed), onNodes(l, ledger.MoveNodes, 0, listed),
	} {
		enacts(t, l, code.BadNote, note)
	}
}

func TestRetiredKeysOrderNoDecree(t *testing.T) {
	l := ledgertest.New(t, 4)
	for range 2 {
		earlier := l.State.Succession
		retired := l.ReplaceAuthority()
		if got := l.State.Committee.Mandate; got != l.State.Succession.Mandate(l.State.Ledger) || got.Transfers != uint64(len(earlier))+1 {
			t.Fatalf("the next committee holds the mandate %+v", got)
		}
		grant := l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: 2})
		enacts(t, l, code.ForeignDecree, resigned(l, grant, earlier, retired))
		enacts(t, l, code.Unauthenticated, resigned(l, grant, l.State.Succession, retired))
		enacts(t, l, code.Unauthenticated, resigned(l, grant, l.State.Succession, l.Authority[:1]))
		spoiled := *wire.Clone(&l.State.Succession)
		spoiled[0].Endorsements[0].Signature[0]++
		enacts(t, l, code.Unauthenticated, resigned(l, grant, spoiled, l.Authority))
		enacts(t, l, "", grant)
	}
	record := wire.Clone(l.State.RegistryRecord())
	record.Succession = record.Succession[:1]
	if record.Verify(&l.State.Tip) == nil {
		t.Error("a registry can hide a transfer")
	}
}

func TestNewKeysChangeNoRosterUntilACommitteeHoldsTheirMandate(t *testing.T) {
	l := ledgertest.New(t, 4)
	transfer, heirs := l.Transfer()
	enacts(t, l, "", transfer)
	l.Authority = heirs
	enacts(t, l, "", l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: 2}))
	change := l.Decree(ledger.Decree{Act: ledger.ChangeMembers, Roster: ledger.RosterRef{Number: 1, Digest: [32]byte{1}}})
	enacts(t, l, code.Unavailable, change)
	l.FinishHandover()
	enacts(t, l, "", change)
}

func TestATransferNamesUsableKeysAndWhatIsInForce(t *testing.T) {
	l := ledgertest.New(t, 4)
	enacts(t, l, "", l.Anchor(1))
	for _, spoil := range []func(*genesis.Transfer){
		func(t *genesis.Transfer) { t.To.Threshold = 0 },
		func(t *genesis.Transfer) { t.To.Threshold = 4 },
		func(t *genesis.Transfer) { t.To.Keys[1] = t.To.Keys[0] },
		func(t *genesis.Transfer) { t.Rosters++ },
		func(t *genesis.Transfer) { t.Anchor[0]++ },
	} {
		note, _ := l.Transfer()
		d := note.Decree
		spoil(&d.Transfer)
		for i, key := range l.Authority[:2] {
			d.Transfer.Endorsements[i] = genesis.Endorse(key, d.SuccessionAfter().Digest(l.State.Ledger))
		}
		enacts(t, l, code.BadNote, resigned(l, note, nil, l.Authority))
	}
	note, _ := l.Transfer()
	note.Decree.Transfer.Endorsements = note.Decree.Transfer.Endorsements[:1]
	enacts(t, l, code.BadNote, note)
}

func TestRetiredKeysSignNoNewAnchor(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	last := l.Anchor(2)
	enacts(t, l, "", last)
	oldFile := (&ledger.AnchorFile{Ledger: l.State.Ledger, Decree: last.Decree, Lineage: ledger.Lineage{l.Named(1), l.Named(2)}})
	retired := l.ReplaceAuthority()
	byCommittee, byRoster := l.Verifier(), ledger.NewVerifier(l.Genesis)
	byRoster.Heed(l.State.Succession)
	l.Handover()
	next := l.Anchor(4)

	// The retired keys hand the authority to themselves, more often than the ledger has handed it on.
	var fork genesis.Succession
	for range 2 {
		fork = append(fork, genesis.Transfer{To: l.Genesis.Authority})
		for _, key := range retired {
			fork[len(fork)-1].Endorsements = append(fork[len(fork)-1].Endorsements, genesis.Endorse(key, fork.Digest(l.State.Ledger)))
		}
	}
	byCommittee.Heed(fork)
	for _, v := range []*ledger.Verifier{byCommittee, byRoster} {
		for _, forged := range []ledger.Note{resigned(l, next, nil, retired), resigned(l, next, fork, retired), resigned(l, l.Anchor(1), nil, retired)} {
			if err := v.CheckAnchor(forged.Decree); code.Of(err) != code.BadCommittee {
				t.Errorf("an anchor of epoch %d by retired keys: %v", forged.Decree.AnchoredEpoch(), err)
			}
		}
		if err := v.CheckAnchor(last.Decree); err != nil {
			t.Errorf("their last anchor: %v", err)
		}
	}
	for _, v := range []*ledger.Verifier{byCommittee, byRoster, ledger.NewVerifier(l.Genesis)} {
		if _, err := v.Cross(wire.Clone(&ledger.Page{Anchor: next.Decree, Committee: l.Proven(4).Encode()})); err != nil {
			t.Errorf("an anchor of the new keys: %v", err)
		}
	}
	for _, oldFile.Succession = range []genesis.Succession{nil, l.State.Succession} {
		if _, err := ledger.ParseAnchorFile(l.Genesis, oldFile.Encode()); err != nil {
			t.Errorf("a file with their last anchor: %v", err)
		}
	}
}

func TestANewNodeIsDrawnOnlyOnceItHoldsItsColumns(t *testing.T) {
	l := ledgertest.New(t, 4)
	newcomer, old := l.Newcomer("new"), slices.Clone(l.Genesis.Pools[1])
	l.Unstocked = map[sign.PublicKey]bool{newcomer.Key: true}
	enacts(t, l, "", onNodes(l, ledger.AddNodes, 1, newcomer))
	enacts(t, l, "", onNodes(l, ledger.RetireNodes, 1, old[0]))
	for range 12 {
		l.Handover()
		l.Rekey()
		if l.State.Committee.Seats[1].Node != old[1] || !l.State.Handover.Joining(newcomer.Key) {
			t.Fatalf("%s sits", l.State.Committee.Seats[1].Name)
		}
	}
	if overdue := l.State.Handover.Overdue(); len(overdue) > 0 {
		t.Errorf("%v have not rekeyed", overdue)
	}
	enacts(t, l, code.BadNote, onNodes(l, ledger.RetireNodes, 1, old[1]))

	l.Unstocked = nil
	l.Rekey()
	enacts(t, l, "", onNodes(l, ledger.RetireNodes, 1, old[1]))
	l.Handover()
	if l.State.Committee.Seats[1].Node != newcomer || l.State.Committee.Absent() != 0 {
		t.Errorf("%s sits", l.State.Committee.Seats[1].Name)
	}
	enacts(t, l, code.BadNote, onNodes(l, ledger.RetireNodes, 1, newcomer))
	enacts(t, l, code.BadNote, onNodes(l, ledger.AddNodes, 1, old[0]))
}

func TestChangesOfPoolsThatAreRefused(t *testing.T) {
	l := ledgertest.New(t, 4)
	pools, a, b := l.Genesis.Pools, l.Newcomer("a"), l.Newcomer("b")
	changed := func(n committee.Node, change func(*committee.Node)) committee.Node {
		change(&n)
		return n
	}
	twoPools := ledger.Decree{Act: ledger.AddNodes, Nodes: []ledger.SeatedNode{{Seat: 0, Node: a}, {Seat: 1, Node: changed(b, func(n *committee.Node) { n.Operator = "a" })}}}
	for _, note := range []ledger.Note{
		l.Decree(twoPools),
		onNodes(l, ledger.AddNodes, 0),
		onNodes(l, ledger.AddNodes, 4, a),
		onNodes(l, ledger.AddNodes, 0, a, a),
		onNodes(l, ledger.AddNodes, 1, changed(a, func(n *committee.Node) { n.Operator = pools[0][0].Operator })),
		onNodes(l, ledger.AddNodes, 1, changed(a, func(n *committee.Node) { n.OperatorKey = pools[0][0].OperatorKey })),
		onNodes(l, ledger.RetireNodes, 0, pools[0]...),
		onNodes(l, ledger.RetireNodes, 0, pools[1][0]),
		onNodes(l, ledger.RetireNodes, 0, changed(pools[0][0], func(n *committee.Node) { n.Name = "another" })),
		onNodes(l, ledger.MoveNodes, 0, changed(pools[0][0], func(n *committee.Node) { n.Address = pools[1][0].Address })),
		onNodes(l, ledger.MoveNodes, 0, changed(pools[0][0], func(n *committee.Node) { n.OperatorKey = a.OperatorKey })),
	} {
		enacts(t, l, code.BadNote, note)
	}
}

func TestNoChangeOfPoolsBearsOnAnOpenDraw(t *testing.T) {
	l := ledgertest.New(t, 4)
	enacts(t, l, "", l.Decree(ledger.Decree{Act: ledger.CallRound}))
	for seat, pool := range l.Genesis.Pools {
		for i := range 3 {
			enacts(t, l, "", onNodes(l, ledger.AddNodes, seat, l.Newcomer(fmt.Sprint("new", seat, i))))
		}
		enacts(t, l, "", onNodes(l, ledger.RetireNodes, seat, pool[0]))
		enacts(t, l, "", onNodes(l, ledger.MoveNodes, seat, committee.Node{
			Name: pool[1].Name, Operator: pool[1].Operator, Address: pool[1].Name + ":2", Key: pool[1].Key, OperatorKey: pool[1].OperatorKey,
		}))
	}
	l.FinishHandover()
	open := l.State.Committee
	for seat, want := range draw.Winners(open.Seed, l.Genesis.Pools) {
		if listed, _, stays := l.State.Registry.Node(want.Key); stays {
			want = listed
		}
		if open.Seats[seat].Node != want {
			t.Errorf("seat %d went to %v, and the draw gave it to %v", seat, open.Seats[seat].Node, want)
		}
	}
}

func TestADealersMoveRenewsTheCommitteeWithNoDraw(t *testing.T) {
	l := ledgertest.New(t, 4)
	before, moved := l.State.Committee, l.State.Committee.Seats[2].Node
	standby := slices.DeleteFunc(slices.Clone(l.Genesis.Pools[2]), func(n committee.Node) bool { return n == moved })[0]
	standby.Address, moved.Address = "elsewhere:1", "elsewhere:2"
	enacts(t, l, "", onNodes(l, ledger.MoveNodes, 2, standby))
	if _, due := l.State.Due(l.State.Tip.TimeMs); due {
		t.Fatal("a standby's move opens a handover")
	}
	enacts(t, l, "", onNodes(l, ledger.MoveNodes, 2, moved))
	l.FinishHandover()
	want := before.Nodes()
	want[2] = moved
	if after := l.State.Committee; after.Round != before.Round || !slices.Equal(after.Nodes(), want) {
		t.Errorf("round %d has the dealers %v", after.Round, after.Nodes())
	}
	if _, due := l.State.Due(l.State.Tip.TimeMs); due || l.State.Handover.Status().Phase != handover.Idle {
		t.Error("another handover follows")
	}
}
