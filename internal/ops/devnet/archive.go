package devnet

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/places"
	"tidewater.example/sealed/internal/storage/archive/s3"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// dropWaitSeconds lets a trial see volumes dropped.
	dropWaitSeconds = 3
	archiveTimeout  = 10 * time.Second
)

// Archiving says who runs a cluster's nodes, and where they move old history. The commands take it as flags.
type Archiving struct {
	Operators    int    `placeholder:"N" help:"Operators that share the nodes. The default is 8, or one for each seat if that is fewer."`
	Archive      string `placeholder:"PLACE" help:"A folder, or s3://BUCKET/PREFIX?endpoint=URL, in which each operator has an archive. Without it nodes keep everything."`
	VolumeTrades int    `placeholder:"N" help:"Trades in a volume. The default is 1048576."`
	HotVolumes   int    `placeholder:"K" help:"Volumes that a node keeps, beside those of this epoch and the last. The default is 32."`
}

// settings returns those of an operator's nodes.
func (a Archiving) settings(operator string) (config.Archive, error) {
	settings := config.Archive{VolumeTrades: a.VolumeTrades, HotVolumes: a.HotVolumes}
	if a.Archive == "" {
		return settings, nil
	}
	place, err := places.Within(a.Archive, operator)
	settings.Archives, settings.DropWaitSeconds = []string{place}, dropWaitSeconds
	settings.ArchiveKeyMayDelete = strings.HasPrefix(place, s3.Scheme) // a trial's nodes have the key that makes the bucket
	return settings, err
}

func (a Archiving) check(dealers, nodes int) error {
	most := quorum.Size(dealers).Threshold() - 1
	if least := (dealers + most - 1) / most; a.Operators != 0 && (a.Operators < least || a.Operators > nodes) {
		return code.BadConfig.Errorf("operators: is %d, but each needs a node and may hold %d of the %d seats at most; choose from %d to %d", a.Operators, most, dealers, least, nodes)
	}
	if a.Archive == "" && (a.VolumeTrades != 0 || a.HotVolumes != 0) {
		return code.BadConfig.Errorf("archive: is missing; volumes need a folder or a bucket to move to")
	}
	settings, err := a.settings(operatorName(0))
	if err == nil {
		err = settings.Check()
	}
	if err == nil {
		_, err = places.Open(settings.Archives...)
	}
	if err != nil {
		return code.BadConfig.Errorf("%v", err)
	}
	return nil
}

// prepare makes the folder or the bucket, so that a wrong one is noticed before any node starts.
func (a Archiving) prepare() error {
	if a.Archive == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), archiveTimeout)
	defer cancel()
	archives, err := places.Open(a.Archive)
	if err != nil {
		return err
	}
	if bucket, ok := archives[0].(*s3.Bucket); ok {
		err = bucket.Create(ctx)
	} else {
		err = archives[0].Check(ctx)
	}
	if err != nil {
		return code.BadConfig.Errorf("archive: %v: %v", archives[0], err)
	}
	return nil
}

// label does what an operator must before its nodes drop anything into a folder.
func label(settings config.Archive) error {
	archives, err := places.Open(settings.Archives...)
	for _, a := range archives {
		if _, ok := a.(*archive.Folder); ok && err == nil {
			_, err = archive.CreateFolder(disk.OS, a.String())
		}
	}
	return err
}

func operatorName(number int) string { return fmt.Sprint("utility-", number) }

// operatorOf returns who runs node i. Operators run whole pools, unless there are more of them than seats.
func (o Options) operatorOf(i int) string {
	seat, operators := i%o.Dealers, cmp.Or(o.Operators, defaultOperators)
	if o.Operators <= o.Dealers {
		return operatorName(seat % operators)
	}
	sharing := (operators - seat + o.Dealers - 1) / o.Dealers
	return operatorName(seat + i/o.Dealers%sharing*o.Dealers)
}

// Archives returns those of a node.
func (c *Cluster) Archives(p Process) ([]archive.Archive, error) {
	node, err := config.LoadNode(c.ConfigPath(p))
	if err != nil {
		return nil, err
	}
	return places.Open(node.Archives...)
}

// ArchivedBytes returns the size of every copy of this ledger's volumes, in all its nodes' archives together.
func (c *Cluster) ArchivedBytes(ctx context.Context) (total int64, err error) {
	counted := make(map[string]bool)
	for _, p := range c.Nodes() {
		archives, err := c.Archives(p)
		if err != nil {
			return 0, err
		}
		for _, a := range archives {
			if counted[a.String()] {
				continue
			}
			counted[a.String()] = true
			size, err := a.Bytes(ctx, volume.Prefix(c.Genesis.ID()))
			if err != nil {
				return 0, fmt.Errorf("measuring %v: %w", a, err)
			}
			total += size
		}
	}
	return total, nil
}
