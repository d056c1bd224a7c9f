package load

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"tidewater.example/sealed/client"
)

// memoryDir is where Linux keeps files in memory.
const memoryDir = "/dev/shm"

// outboxes are the folders of a part's controllers. They lie in memory where the system allows that, since real
// controllers share no disk with each other or with a node.
type outboxes struct {
	dir  string
	open []func() (*client.Outbox, error) // by controller; each makes its folder at the first call
}

func newOutboxes(members []*client.Member) (*outboxes, error) {
	const prefix = "sealed-lab-outboxes-"
	dir, err := os.MkdirTemp(memoryDir, prefix)
	if err != nil {
		dir, err = os.MkdirTemp("", prefix)
	}
	if err != nil {
		return nil, err
	}
	o := &outboxes{dir: dir, open: make([]func() (*client.Outbox, error), len(members))}
	for i, m := range members {
		if m != nil {
			o.open[i] = sync.OnceValues(func() (*client.Outbox, error) { return m.Outbox(filepath.Join(dir, strconv.Itoa(i))) })
		}
	}
	return o, nil
}

// outboxOf returns a controller's outbox. A copy of its member that prefers a gateway gets a folder for that
// gateway, so that a resend comes as from another copy of the profile, and only the ledger can tell that it is one.
func (l *Load) outboxOf(controller int, author *client.Member) (*client.Outbox, error) {
	if author == l.members[controller] {
		return l.outboxes.open[controller]()
	}
	return author.Outbox(filepath.Join(l.outboxes.dir, strconv.Itoa(controller)+"-via-"+author.Gateway()))
}
