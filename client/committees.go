package client

import (
	"context"
	"errors"
	"math"
	"os"
	"sync"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/wire"
)

// follow learns every committee that g knows. Calls that need it at the same
// time, as all do at a handover, share one fetch.
func (l *Ledger) follow(ctx context.Context, g *gateway, as *api.Credential) error {
	done := g.following.DoChan("", func() (any, error) {
		defer l.checkpoint()
		for {
			more, err := l.followOnce(context.WithoutCancel(ctx), g, as)
			if err != nil || !more {
				return nil, err
			}
		}
	})
	select {
	case result := <-done:
		if result.Err == nil {
			l.followed.Store(true)
		}
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Ledger) followOnce(ctx context.Context, g *gateway, as *api.Credential) (more bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	from := l.verifier.Latest().Epoch
	response, err := g.api.Successions(ctx, as, from)
	if err != nil {
		return false, code.Unavailable.Errorf("asking who sits: %v", err)
	}
	for i, data := range response.Successions {
		s := new(ledger.Succession)
		if wire.Unmarshal(data, s) != nil || s.Header.Epoch != from+uint64(i) || l.verifier.Extend(s) != nil {
			return false, code.BadBlock.Errorf("a forged successor to epoch %d", from+uint64(i))
		}
		if err := l.verifier.Supported(); err != nil {
			return false, err
		}
	}
	return len(response.Successions) > 0 && l.verifier.Latest().Epoch < response.Epoch, nil
}

// met reports whether some gateway has named a committee that takes trades.
func (l *Ledger) met() bool { return l.followed.Load() && l.verifier.Latest().Epoch > 0 }

// meet follows the committees, unless that has been done.
func (l *Ledger) meet(ctx context.Context, g *gateway, as *api.Credential) error {
	if !l.met() {
		if err := l.follow(ctx, g, as); err != nil {
			return err
		}
	}
	if l.verifier.Latest().Epoch == 0 {
		return code.Unavailable.Errorf("the founders are still making the vault key")
	}
	return l.verifier.Supported()
}

// moveOn returns errAgain if a committee after that of epoch sits by now, and
// otherwise err, which made the caller suspect so.
func (l *Ledger) moveOn(ctx context.Context, g *gateway, as *api.Credential, epoch uint64, err error) error {
	if l.verifier.Latest().Epoch == epoch {
		l.follow(ctx, g, as) // err says more than a failure here would
	}
	if l.verifier.Latest().Epoch > epoch {
		return errAgain
	}
	return err
}

// knowing runs a check, and once more if it needed a committee that g can supply.
func (l *Ledger) knowing(ctx context.Context, g *gateway, as *api.Credential, check func() error) error {
	err := check()
	if _, ok := errors.AsType[*ledger.UnknownEpochError](err); !ok {
		return err
	}
	if err := l.follow(ctx, g, as); err != nil {
		return err
	}
	return check()
}

// splitting builds an epoch's tables once, for whoever needs them first.
type splitting struct {
	epoch    uint64
	splitter func() (*Splitter, error)
}

func (m *Member) splitterFrom(ctx context.Context, g *gateway) (*Splitter, error) {
	if err := m.ledger.meet(ctx, g, m.credential); err != nil {
		return nil, err
	}
	return m.ledger.splitter()
}

func (l *Ledger) splitter() (*Splitter, error) {
	for {
		s, c := l.splitting.Load(), l.verifier.Latest()
		if s != nil && s.epoch == c.Epoch {
			return s.splitter()
		}
		l.splitting.CompareAndSwap(s, &splitting{c.Epoch, sync.OnceValues(func() (*Splitter, error) {
			if len(c.Vault) == 0 {
				return nil, code.BadBlock.Errorf("epoch %d has no vault key", c.Epoch)
			}
			splitter, err := share.NewSplitter(l.verifier.Scope(c.Epoch), c.Vault[0], c.DeliveryKeys())
			if err != nil {
				return nil, err
			}
			return &Splitter{splitter}, nil
		})})
	}
}

// A checkpoint is the successions from genesis on. Its file ends in its digest.
type checkpoint struct {
	ledger      digest.Hash
	successions []*ledger.Succession
}

func (p *checkpoint) Code(c *wire.Codec) {
	c.Version(1)
	p.ledger.Code(c)
	wire.Each(c, &p.successions, math.MaxInt32, func(s **ledger.Succession) {
		if c.Decoding() {
			*s = new(ledger.Succession)
		}
		(*s).Code(c)
	})
}

// restore loads the checkpoint. One that is missing, damaged or of another ledger
// only costs the time to verify the committees again.
func (l *Ledger) restore() {
	data, err := os.ReadFile(l.options.Checkpoint)
	end := len(data) - len(digest.Hash{})
	if err != nil || end < 0 || digest.Sum(digest.Checkpoint, data[:end]) != digest.Hash(data[end:]) {
		return
	}
	var p checkpoint
	if wire.Unmarshal(data[:end], &p) != nil || p.ledger != l.verifier.Ledger() {
		return
	}
	for _, s := range p.successions {
		l.verifier.Restore(s)
	}
	l.checkpointed = len(p.successions)
}

// checkpoint saves any new committees. Failing to is no reason to fail a trade.
func (l *Ledger) checkpoint() {
	if l.options.Checkpoint == "" {
		return
	}
	l.saving.Lock()
	defer l.saving.Unlock()
	p := checkpoint{l.verifier.Ledger(), l.verifier.Successions(0)}
	if len(p.successions) > l.checkpointed {
		data := wire.Marshal(&p)
		sum := digest.Sum(digest.Checkpoint, data)
		if disk.ReplacePlain(l.options.Checkpoint, append(data, sum[:]...)) == nil {
			l.checkpointed = len(p.successions)
		}
	}
}
