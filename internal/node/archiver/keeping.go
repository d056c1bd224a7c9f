package archiver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/cold"
)

// checkKeeps fails with [archive.ErrUnsafe] if history may not depend on an archive: a folder that may be a bare mount point,
// a bucket that a bad node could empty or whose own rules will, or the node's other archive under a second name.
func (a *Archiver) checkKeeps(ctx context.Context, site *cold.Site) error {
	if !a.KeyMayDelete || site.IsFolder() {
		if err := site.CheckKeeps(ctx); err != nil {
			return err
		}
	}
	if err := site.CheckLasts(ctx); err != nil {
		return err
	}
	if len(a.Reader.Sites) == 1 {
		return nil
	}
	return a.twins.check(ctx, site, a.Wait)
}

// twins finds out whether a node's two archives are one place, as a link, a second mount or a second address can make them.
// Their names cannot tell. So a token, which is a file with a random name, is put into one and sought in the other.
// A check asks only the archive that it is about, so one that is dead holds up no other.
type twins struct {
	mu     sync.Mutex
	holder *cold.Site // where the token was put, or nil if there is none
	token  string
	put    time.Time
	same   bool // the other archive listed the last token that was sought there
}

var errTwins = fmt.Errorf("both entries of archives lead to one place, so clearing out either would empty both; "+
	"name another place, or only one: %w", archive.ErrUnsafe)

// check fails with [archive.ErrUnsafe] if a site is the other one, or if neither takes a token.
// A token that both list is replaced after a while, since a copy of one archive into the other carries it along.
func (t *twins) check(ctx context.Context, site *cold.Site, lasts time.Duration) error {
	holder, token := t.current(lasts)
	if holder == nil {
		token, err := site.PutToken(ctx)
		if err != nil {
			return fmt.Errorf("it cannot be told from the other archive until one of them takes a file (%v): %w", err, archive.ErrUnsafe)
		}
		t.adopt(site, token)
		return t.check(ctx, site, lasts)
	}
	if holder != site {
		same, err := site.HasToken(ctx, token)
		if err != nil {
			return err
		}
		t.mu.Lock()
		t.same = same
		t.mu.Unlock()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.same {
		return errTwins
	}
	return nil
}

func (t *twins) current(lasts time.Duration) (holder *cold.Site, token string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.same && time.Since(t.put) > lasts {
		t.holder = nil
	}
	return t.holder, t.token
}

// adopt makes a token the current one, unless the other archive has taken one meanwhile.
func (t *twins) adopt(site *cold.Site, token string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holder == nil {
		t.holder, t.token, t.put = site, token, time.Now()
	}
}
