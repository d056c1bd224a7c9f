package agent

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/agent/notes"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func openCommitments(t *testing.T, agent string) *commitments {
	t.Helper()
	s := new(commitments)
	must(t, s.open(filepath.Join(agent, "commitments"), slog.New(slog.DiscardHandler)))
	return s
}

func saleOf(id int, tickets ...string) commitment {
	return commitment{Deal: deal.ID{byte(id), byte(id >> 8)}, Sells: true, Wh: 1, Price: new(int64(1)), Start: noon, End: noon.Add(quarter), Tickets: tickets}
}

func addSale(t *testing.T, s *commitments, id int, tickets ...string) {
	t.Helper()
	_, err := s.add(saleOf(id, tickets...), householdLimits)
	must(t, err)
}

// listOf returns a finished list of the deals from one number up to another.
func listOf(first, end int) list {
	l := list{deals: make(map[deal.ID]commitment), from: noon, to: noon.Add(day), finished: true}
	for id := first; id < end; id++ {
		l.deals[saleOf(id).Deal] = saleOf(id)
	}
	return l
}

func listedFolder(t *testing.T) (agent string, _ *commitments) {
	agent = filepath.Join(t.TempDir(), "agent")
	s := openCommitments(t, agent)
	if s.isComplete() || openCommitments(t, agent).isComplete() {
		t.Fatal("a new folder is complete")
	}
	s.takeList(listOf(100, 101), leastListCap)
	must(t, s.save())
	return agent, s
}

func TestOnlyAFolderThatLacksNothingIsComplete(t *testing.T) {
	for script, want := range map[string]bool{
		"true": true,
		"chmod -R g+r agent && chown -R $(id -u) agent":            true,
		"mv agent moved && mv moved agent":                         true,
		"rm -r agent && cp -a backup agent":                        false,
		"cp -al agent linked && rm -r agent && mv linked agent":    false,
		"rm -r agent/notes":                                        false,
		"rm -r agent/commitments":                                  false,
		"rm agent/commitments/" + listName:                         false,
		"echo >> agent/commitments/" + fingerprint(saleOf(1).Deal): false,
		// As rsync does, this restores in place, and leaves alone the files that the backup has too.
		`cd agent/commitments && for f in *; do [ -e ../../backup/commitments/$f ] || rm $f; done &&
			cd ../../backup/commitments && sleep 0.05 && for f in *; do [ -e ../../agent/commitments/$f ] || cp -a $f ../../agent/commitments; done`: false,
	} {
		agent, s := listedFolder(t)
		shell := func(script string) {
			command := exec.Command("sh", "-c", script)
			command.Dir, command.Stderr = filepath.Dir(agent), t.Output()
			must(t, command.Run())
		}
		addSale(t, s, 1)
		shell("cp -a agent backup")
		addSale(t, s, 2)
		shell(script)
		for range 2 {
			if s = openCommitments(t, agent); s.isComplete() != want || want && s.count() != 3 {
				t.Errorf("after %q the folder has %d commitments, and complete is %v", script, s.count(), !want)
			}
		}
	}
}

func TestAFolderOfTheLastReleaseOpensWhole(t *testing.T) {
	agent := t.TempDir()
	old := records{filepath.Join(agent, "commitments")}
	listed, subject := saleOf(2), filepath.Join(agent, "origin")
	listed.Listed = true
	must(t, old.replace(fingerprint(listed.Deal), listed), old.replace(fingerprint(saleOf(1).Deal), saleOf(1)), os.WriteFile(subject, nil, 0o600))
	stamp, err := changeStampOf(subject)
	must(t, err, os.WriteFile(subject+".seen", []byte(stamp), 0o600))
	for range 2 {
		if s := openCommitments(t, agent); !s.isComplete() || s.count() != 2 || s.has(listed.Deal) {
			t.Errorf("it has %d commitments, and complete is %v", s.count(), s.isComplete())
		}
	}
}

func TestADealThatCannotBeWrittenCountsAllTheSame(t *testing.T) {
	agent, s := listedFolder(t)
	obstacle := s.path(fingerprint(saleOf(1).Deal))
	must(t, os.Mkdir(obstacle, 0o700))
	s.hear(saleOf(1))
	if s.count() != 2 || s.save() == nil || len(s.origin.marks()) != 0 {
		t.Errorf("%d count, and the folder has the marks %v", s.count(), s.origin.marks())
	}
	must(t, os.Remove(obstacle), s.save())
	if s = openCommitments(t, agent); s.count() != 2 || !s.isComplete() {
		t.Errorf("once there is room, %d are stored, and complete is %v", s.count(), s.isComplete())
	}
}

func TestAFolderThatIsRemovedUnderTheAgentIsWrittenAgain(t *testing.T) {
	agent, s := listedFolder(t)
	addSale(t, s, 1)
	must(t, os.RemoveAll(s.dir))
	addSale(t, s, 2)
	if s = openCommitments(t, agent); s.count() != 3 || !s.isComplete() {
		t.Errorf("%d are stored, and complete is %v", s.count(), s.isComplete())
	}

	// The notes that went with the whole folder may have told of deals, which only an office can bring back.
	must(t, os.RemoveAll(agent))
	if !s.checkNotes() || s.isComplete() || s.checkNotes() {
		t.Error("the loss of the notes is not noticed once")
	}
	addSale(t, s, 3)
	must(t, os.RemoveAll(agent)) // it has no mark now
	s.takeList(listOf(100, 101), leastListCap)
	must(t, s.save())
	if s = openCommitments(t, agent); s.count() != 4 || !s.isComplete() {
		t.Errorf("after a list %d are stored, and complete is %v", s.count(), s.isComplete())
	}
}

func offerOf(id int) *deal.Offer {
	return &deal.Offer{Kind: deal.KindDeal, Deal: saleOf(id).Deal, Maker: "buyer", Terms: deal.Terms{Seller: "seller", Buyer: "buyer", AmountWh: 1, Start: noon, End: noon.Add(quarter)}}
}

func takeNotes(t *testing.T, profile string, s *commitments) {
	t.Helper()
	must(t, notes.Take(profile, func(c notes.Commitment) error { return s.include(commitment(c)) }))
}

func TestACommandTellsAnAgentWhoseFolderIsRemoved(t *testing.T) {
	agent, s := listedFolder(t)
	profile := filepath.Dir(agent)
	must(t, os.RemoveAll(agent), notes.Leave(profile, offerOf(1), "seller"))
	if !isAbsent(agent) {
		t.Error("a profile that has no agent gets a note")
	}
	must(t, os.WriteFile(filepath.Join(profile, TokenFile), nil, 0o600), notes.Leave(profile, offerOf(1), "seller"))
	if takeNotes(t, profile, s); !s.has(offerOf(1).Deal) {
		t.Error("the offer does not count")
	}
}

func TestARestoreThatTakesANoteAwayIsNoticed(t *testing.T) {
	agent, running := listedFolder(t)
	profile, mark := filepath.Dir(agent), running.notesMark.mark
	must(t, notes.Leave(profile, offerOf(1), "seller"))
	if running.checkNotes() || !openCommitments(t, agent).isComplete() {
		t.Fatal("a note is taken for a restore")
	}
	// As rsync --delete does, this removes what the backup lacks, and makes what only the backup has.
	files, err := filepath.Glob(filepath.Join(notes.Folder(profile), "*"))
	must(t, err)
	for _, path := range files {
		if path != mark { // it is moved, so that no inode's number is used again within one tick of the clock
			must(t, os.Rename(path, filepath.Join(profile, filepath.Base(path))))
		}
	}
	must(t, os.WriteFile(mark, nil, 0o600))
	if openCommitments(t, agent).isComplete() || !running.checkNotes() {
		t.Error("the restored folder is complete")
	}
}

func TestAReservationCountsOnlyInMemoryAndUndoesNothingElse(t *testing.T) {
	agent, s := listedFolder(t)
	limits := householdLimits
	limits.MaxWhPerQuarter = 3 // beside the listed deal
	reserve := func(id int) error {
		_, err := s.reserve(saleOf(id), limits)
		return err
	}
	must(t, reserve(1), s.include(saleOf(1)), reserve(2))
	if reserve(3) == nil || openCommitments(t, agent).has(saleOf(2).Deal) {
		t.Error("a reservation does not count, or is stored")
	}
	s.unreserve(saleOf(1).Deal)
	must(t, s.keep(saleOf(2).Deal, saleOf(4)))
	for _, s := range []*commitments{s, openCommitments(t, agent)} {
		if s.count() != 3 || !s.has(saleOf(1).Deal) || !s.has(saleOf(4).Deal) {
			t.Errorf("%d count, of which these are its own: %v", s.count(), s.own)
		}
	}
}

func TestAListIsOneFileAndReplacesTheLast(t *testing.T) {
	agent, s := listedFolder(t)
	for _, c := range []struct {
		list       list
		lacks      bool
		most, want int
	}{{listOf(0, 500), false, 600, 500}, {listOf(500, 510), true, 600, 510}, {listOf(600, 1100), true, 600, 600}, {listOf(0, 1), false, 600, 1}} {
		c.list.lacks = c.lacks
		s.takeList(c.list, c.most)
		must(t, s.save())
		files, err := s.names()
		if stored := openCommitments(t, agent).count(); stored != c.want || len(files) != 1 {
			t.Errorf("%d deals are stored, and not %d, in %d files (%v)", stored, c.want, len(files), err)
		}
	}
}

func TestAnAcceptanceIsAbandonedOnlyIfNothingCanSaveIt(t *testing.T) {
	agent, s := listedFolder(t)
	const queuedByCommand, killedCommand, manyKeys, manyKeysQueued = 10, 11, 12, 13
	const refused, gone, queued, inDoubt, offered, placing, stands, again, byCommand, refusedCommand = 1, 2, 3, 4, 5, 6, 100, 7, 8, 9
	for id, key := range map[int]string{refused: "refused", gone: "gone", queued: "gone", inDoubt: "in doubt", placing: "gone", stands: "gone", again: "gone"} {
		addSale(t, s, id, ticketOf(key))
	}
	addSale(t, s, queued, ticketOf("queued"))
	addSale(t, s, offered)
	addSale(t, s, offered, ticketOf("gone"))
	profile := filepath.Dir(agent)
	for id, key := range map[int]string{byCommand: "not queued yet", refusedCommand: "refused", queuedByCommand: "queued", killedCommand: "gone"} {
		done, err := notes.LeaveAcceptance(profile, offerOf(id), key)
		must(t, err)
		if id == byCommand {
			defer done()
		} else {
			done()
		}
	}
	must(t, os.WriteFile(filepath.Join(notes.Folder(profile), fmt.Sprint(offerOf(killedCommand).Deal, ".x.accepting")), nil, 0o600))
	takeNotes(t, profile, s)
	for i := range maxTickets + 2 {
		c := saleOf(manyKeysQueued, ticketOf(fmt.Sprint(i)))
		c.Deadline = noon
		must(t, s.include(c), s.include(saleOf(manyKeys, c.Tickets...)))
	}
	defer s.beginPlacing(saleOf(placing).Deal)()
	abandoned := s.findAbandoned(func() ([]client.Queued, error) {
		return []client.Queued{
			{Key: "queued", Offer: &client.Acceptance{Deadline: noon}},
			{Key: "refused", Failure: &client.Failure{Code: deal.ErrBadOffer}},
			{Key: "in doubt", Offer: &client.Acceptance{Deadline: noon}, Failure: &client.Failure{Code: errDamaged}},
		}, nil
	})
	s.beginPlacing(saleOf(again).Deal)()
	for id := range abandoned {
		s.releaseAbandoned(id)
	}
	for _, id := range []int{refused, gone, queued, inDoubt, offered, placing, stands, again, byCommand, refusedCommand, queuedByCommand, killedCommand, manyKeys, manyKeysQueued} {
		if counts := s.has(saleOf(id).Deal); counts == slices.Contains([]int{refused, gone, refusedCommand, killedCommand, manyKeys}, id) {
			t.Errorf("that acceptance %d counts is %v", id, counts)
		}
	}
	trades := liveTicketsOf([]client.Queued{{Key: "trade"}})
	if !trades.hold(saleOf(1, ticketOf("trade"))) || !trades.hold(saleOf(1, anyTicket)) || trades.hold(saleOf(1, ticketOf("gone"))) {
		t.Error("a plain trade holds the wrong acceptances")
	}
}

func TestTheLikeliestToHaveLapsedAreAskedAboutFirst(t *testing.T) {
	var questions []question
	for i := range 3 * fatesAtOnce {
		q := question{stands: i < fatesAtOnce}
		q.Deadline = noon.Add(time.Duration(i) * time.Second)
		questions = append(questions, q)
	}
	first := likeliestOf(questions)
	if len(first) != fatesAtOnce || !first[0].Deadline.Equal(noon.Add(fatesAtOnce*time.Second)) {
		t.Errorf("%d are asked about, from %+v", len(first), first[0])
	}
}
