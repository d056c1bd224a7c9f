package agent

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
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
	must(t, os.RemoveAll(agent))
	addSale(t, s, 2)
	if s = openCommitments(t, agent); s.count() != 3 || !s.isComplete() {
		t.Errorf("%d are stored, and complete is %v", s.count(), s.isComplete())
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
	_, s := listedFolder(t)
	const refused, gone, queued, inDoubt, offered, placing, stands, again, byCommand, refusedCommand = 1, 2, 3, 4, 5, 6, 100, 7, 8, 9
	for id, key := range map[int]string{refused: "refused", gone: "gone", queued: "gone", inDoubt: "in doubt", placing: "gone", stands: "gone", again: "gone"} {
		addSale(t, s, id, ticketOf(key))
	}
	addSale(t, s, queued, ticketOf("queued"))
	addSale(t, s, offered)
	addSale(t, s, offered, ticketOf("gone"))
	refusal := saleOf(refusedCommand, "command-2")
	refusal.Refused = true
	must(t, s.include(saleOf(byCommand, "command-1")), s.include(saleOf(refusedCommand, "command-2")), s.include(refusal))
	defer s.beginPlacing(saleOf(placing).Deal)()
	abandoned := s.findAbandoned(func() ([]client.Queued, error) {
		return []client.Queued{
			{Key: "queued"}, {Key: "refused", Failure: &client.Failure{Code: deal.ErrBadOffer}}, {Key: "in doubt", Failure: &client.Failure{Code: errDamaged}},
		}, nil
	})
	s.beginPlacing(saleOf(again).Deal)()
	for id := range abandoned {
		s.releaseAbandoned(id)
	}
	for _, id := range []int{refused, gone, queued, inDoubt, offered, placing, stands, again, byCommand, refusedCommand} {
		if counts := s.has(saleOf(id).Deal); counts == (id == refused || id == gone || id == refusedCommand) {
			t.Errorf("that acceptance %d counts is %v", id, counts)
		}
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
