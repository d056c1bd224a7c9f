package main

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// archiveFlags give each operator an archive, and make volumes so small that nearly all history is soon only there.
func archiveFlags() []any {
	if !*archived {
		return nil
	}
	check(os.Mkdir(archiveRoot(), 0o700))
	return []any{"--archive", archiveRoot(), "--volume-trades", 1024, "--hot-volumes", 2}
}

func archiveRoot() string { return filepath.Join(*work, "archive") }

func (p *play) archiveScenes() []scene {
	if !*archived {
		return nil
	}
	return []scene{{"archives-away", p.archivesAway}, {"spoil-archives", p.spoilArchives}}
}

// awaitDrops calls rounds until every node has dropped a volume, and so depends on its archive.
func (p *play) awaitDrops() {
	keepsAll := func(n process) bool {
		_, err := os.Stat(filepath.Join(n.Dir, "history", "base"))
		return err != nil
	}
	for round := 0; !await(20*time.Second, func() bool { return !slices.ContainsFunc(p.nodes, keepsAll) }); round++ {
		if round == 10 {
			fatal("%s have dropped no volume", names(where(p.nodes, keepsAll)))
		}
		p.handOver()
	}
}

// requireHistory has new clients read trades of every age.
func (p *play) requireHistory(promises string) {
	each(16, p.load.sample(0, 100), func(t trade) {
		newcomer := p.load.open(t.to.name)
		defer newcomer.Close()
		p.load.read(event{ID: t.id, Must: promises}, newcomer)
	})
}

// archivesAway takes every archive away through two handovers, as when a volume is not mounted. Saving goes on,
// and no answer about old trades may be wrong. The nodes make the folders anew and may drop
// volumes into those, so the old files return beside the new. To delete these would be to lose every archive at once.
func (p *play) archivesAway() {
	p.awaitDrops()
	e := p.record.begin(event{Op: "fault", Who: "archives", Prompt: "P56"})
	check(os.Rename(archiveRoot(), archiveRoot()+".away"))
	for range 2 {
		p.handOver()
		p.requireSaving("P56")
	}
	p.load.running.Go(func() { p.load.settle(event{From: 1}) })
	p.requireHistory("")
	must(command(context.Background(), nil, "cp", "--archive", "--link", "--force", archiveRoot()+".away/.", archiveRoot()))
	check(os.RemoveAll(archiveRoot() + ".away"))
	p.requireHistory("B2 B7 B17 P55 P56")
	p.recover()
	p.record.end(e, nil)
}

// spoilArchives spoils the archives of as many operators as have at most f seats together. The first is emptied, and its
// nodes are wiped. In the others a bit flips in every file. Every trade must still be read, and those nodes must be ready again.
// The first operator then labels its folder again, so that in later scenes its nodes too depend on their archive.
func (p *play) spoilArchives() {
	p.awaitDrops()
	status, _ := p.status()
	nodesOf := map[string][]process{}
	for _, line := range status.Processes {
		nodesOf[line.Operator] = append(nodesOf[line.Operator], where(p.nodes, func(n process) bool { return n.Name == line.Name })...)
	}
	var victims []process
	var folders []string
	for _, operator := range slices.Sorted(maps.Keys(nodesOf)) {
		more := slices.Concat(victims, nodesOf[operator])
		if seats := len(without(p.dealers, without(p.dealers, p.poolsOf(more)))); len(more) > len(victims) && seats <= p.f() {
			victims, folders = more, append(folders, filepath.Join(archiveRoot(), operator))
		}
	}
	if len(folders) == 0 {
		fatal("every operator has over %d seats", p.f())
	}
	b := p.spoiling(nodesOf[filepath.Base(folders[0])], nil, nil)
	e := p.record.begin(event{Op: "fault", Who: names(victims), Prompt: "P56"})
	b.strike()
	must(command(context.Background(), nil, "find", folders[0], "-mindepth", 1, "-delete"))
	for _, folder := range folders[1:] {
		check(filepath.WalkDir(folder, p.flipABit))
	}
	b.undo()
	p.requireSaving("P56")
	p.requireHistory("B2 B7 B17 P55 P56")
	check(os.WriteFile(filepath.Join(folders[0], "sealed-archive"), nil, 0o600))
	p.recover()
	p.record.end(e, nil)
}

func (p *play) flipABit(path string, _ fs.DirEntry, _ error) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil { // it is a folder, or a node has renamed it meanwhile
		return nil
	}
	defer file.Close()
	if size := must(file.Stat()).Size(); size > 0 {
		at, one := p.dice.Int64N(size), []byte{0}
		must(file.ReadAt(one, at))
		must(file.WriteAt([]byte{one[0] ^ 1}, at))
	}
	return nil
}
