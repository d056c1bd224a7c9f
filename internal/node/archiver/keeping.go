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
// or is in memory, a bucket that a bad node could empty or whose own rules will, or one that shares a place with the node's other archive.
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
	if err := a.twins.check(ctx, site, a.Wait); err != nil {
		return err
	}
	return a.checkOverlap(ctx)
}

// twins finds out whether a node's two archives are one place, as a link, a second mount or a second address can make them.
// Their names cannot tell. So a token, which is a file with a random name, is put into one and sought in the other.
// A check asks only the archive that it is about, so one that is dead holds up no other.
type twins struct {
	mu    sync.Mutex
	token *token // or nil
	same  bool   // the other archive listed the last token that was sought there
}

type token struct {
	name   string
	holder *cold.Site
	put    time.Time
	apart  bool // the other archive has answered without it; twins.mu guards this
}

var errTwins = fmt.Errorf("both entries of archives lead to one place, so clearing out either would empty both; "+
	"name another place, or only one: %w", archive.ErrUnsafe)

// check fails with [archive.ErrUnsafe] if a site is the other one, or if neither keeps a token. A token that its holder has lost
// is replaced. So is one that both list, after it has lasted a while, since a copy of one archive into the other carries it along.
func (t *twins) check(ctx context.Context, site *cold.Site, lasts time.Duration) error {
	for range 2 {
		current, err := t.current(ctx, site, lasts)
		if err != nil {
			return fmt.Errorf("it cannot be told from the other archive until one of them takes a file (%v): %w", err, archive.ErrUnsafe)
		}
		has, err := site.HasToken(ctx, current.name)
		if err != nil {
			return err
		}
		valid, same := t.note(current, site, has)
		if valid && same {
			return errTwins
		} else if valid {
			return nil
		}
	}
	return fmt.Errorf("it takes a file and does not list it: %w", archive.ErrUnsafe)
}

// current returns the token. If there is none, it puts one into a site.
func (t *twins) current(ctx context.Context, site *cold.Site, lasts time.Duration) (*token, error) {
	t.mu.Lock()
	if t.token != nil && t.same && time.Since(t.token.put) > lasts {
		t.token = nil
	}
	current := t.token
	t.mu.Unlock()
	if current != nil {
		return current, nil
	}
	name, err := site.PutToken(ctx)
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.token == nil { // or else the other archive has taken one meanwhile
		t.token = &token{name: name, holder: site, put: time.Now()}
	}
	return t.token, nil
}

// note takes in whether a site lists a token. The answer is not valid if the holder has lost it.
func (t *twins) note(sought *token, site *cold.Site, has bool) (valid, same bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case site != sought.holder:
		t.same, sought.apart = has, !has
	case !has && t.token == sought:
		t.token = nil
	}
	return has || site != sought.holder, t.same
}

// areApart reports whether the token that one archive holds has been sought in the other in vain.
func (t *twins) areApart() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.token != nil && t.token.apart
}
