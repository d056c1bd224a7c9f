package books

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/office"
)

// Run is the office of a member whose grants cover the whole ledger. It follows the ledger into
// the books, and answers members on the listener, until the context ends or either fails.
func Run(ctx context.Context, m *client.Member, b *Books, listener net.Listener, w Watching, log *slog.Logger) error {
	defer listener.Close()
	files, err := proofs.NewWriter(w.Proofs)
	if err != nil {
		return code.BadConfig.Errorf("proofs: %v; give a folder that this office alone writes to", err)
	}
	defer files.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return b.Watch(ctx, log) })
	err = b.checkLastTrade(ctx, m)
	if err == nil {
		err = b.markFollowed(ctx)
	}
	if err != nil {
		tasks.Go(func() error { return err })
		return tasks.Wait()
	}
	b.doubts.hasLedger = true
	s := newServer(ctx, m.WithTimeout(readTimeout), b, log)
	s.metrics = newMetrics(w, s.tips)
	mux := http.NewServeMux()
	mux.Handle("POST "+officeapi.InboxPath, handle(s, s.inbox))
	mux.Handle("POST "+officeapi.StatementPath, handle(s, vouching(s, b.Statement)))
	mux.Handle("POST "+officeapi.ItemsPath, handle(s, vouching(s, b.Items)))
	mux.Handle("POST "+officeapi.CorrectionsPath, handle(s, billing(s, b.Corrections)))
	mux.Handle("POST "+officeapi.StalePath, handle(s, billing(s, b.Stale)))
	mux.Handle("POST "+officeapi.MeteredPath, handle(s, billing(s, b.Metered)))
	mux.Handle("POST "+officeapi.CoveragePath, handle(s, billing(s, b.Coverage)))
	mux.Handle("POST "+officeapi.DisclosurePath, handle(s, s.disclose))
	mux.Handle("POST "+officeapi.AcceptancesPath, handle(s, s.acceptances))
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNotFound)
		json.NewEncoder(w).Encode(officeapi.Frame[any, any]{Code: code.Malformed, Message: "the office has no such call"})
	})
	web := &http.Server{
		Handler: mux, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx }, ConnContext: connContext,
	}
	web.SetKeepAlivesEnabled(false)
	settings := pin.Server(m.Keys().Signer())
	settings.ClientAuth = tls.RequireAnyClientCert

	calls := s.startWatching(ctx, tasks, m, listener, w, files)
	context.AfterFunc(ctx, func() { web.Close() })
	tasks.Go(func() error { return b.Follow(ctx, loggedSource{m, log, b.ages}) })
	tasks.Go(func() error { return s.retryLost(ctx) })
	tasks.Go(func() error { return s.settleDoubts(ctx) })
	tasks.Go(func() error { return b.keepUp(ctx, log) })
	tasks.Go(func() error { return b.checkpoint(ctx, log) })
	tasks.Go(func() error { return s.countLacking(ctx) })
	tasks.Go(func() error { return web.Serve(tls.NewListener(limited{calls}, settings)) })
	return tasks.Wait()
}

// markFollowed gives a file the empty table by which `sealed statement --books` knows that the ledger may have gone on beyond it.
func (b *Books) markFollowed(ctx context.Context) error {
	isMarked := b.dialect != sqlite
	var err error
	if !isMarked {
		err = b.read(ctx, func(v *view) error {
			return v.query(`SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'followed'`, nil, []any{&isMarked}, func() {})
		})
	}
	if isMarked || err != nil {
		return err
	}
	return b.write(ctx, func(e *edit) error { return e.exec(`CREATE TABLE followed (unused INTEGER)`) })
}

// checkLastTrade refuses books that the ledger does not lead to, as after a ledger was founded again from one genesis.
func (b *Books) checkLastTrade(ctx context.Context, m *client.Member) error {
	position := max(b.Position(), b.unchecked.Load())
	if position == 0 {
		return nil
	}
	var id client.ID
	err := b.read(ctx, func(v *view) error {
		v.trusting = v.head.unchecked > 0
		last, err := v.tradesAt(int64(position))
		if err == nil {
			copy(id[:], last[0].id)
		}
		return err
	})
	if err != nil {
		return err
	}
	receipt, err := m.Lookup(ctx, id)
	if errors.Is(err, client.ErrUnknownID) || err == nil && receipt.Position != position {
		return code.BadConfig.Errorf("database: its last trade is not this ledger's trade %d; start on an empty database", position)
	}
	return err
}

type server struct {
	member  *client.Member
	books   *Books
	log     *slog.Logger
	tips    *tips
	metrics *metrics
	grants  *fresh[[]client.Grant]
	retries chan chan struct{} // see retryLost

	knownPast atomic.Pointer[Past]

	mu    sync.Mutex
	calls map[client.PublicKey]int // under way
}

func newServer(ctx context.Context, m *client.Member, b *Books, log *slog.Logger) *server {
	return &server{
		member: m, books: b, log: log, calls: make(map[client.PublicKey]int), retries: make(chan chan struct{}),
		grants: newFresh(func() ([]client.Grant, error) { return m.Grants(ctx) }),
		tips:   newTips(ctx, m),
	}
}

func (s *server) inbox(ctx context.Context, caller client.Card, r *officeapi.Request[office.Query], each func(*office.Entry) error) (*office.InboxEnd, error) {
	losses, err := s.books.Losses(ctx, r.Through) // first, so that a trade which returns in between is in one of the two answers
	if err != nil {
		return nil, err
	}
	page, err := s.books.Inbox(ctx, caller.Name, r.Query, r.Through)
	for i := 0; err == nil && i < len(page); i++ {
		err = each(&page[i])
	}
	if err != nil {
		return nil, err
	}
	past, err := s.past(ctx)
	if err != nil {
		return nil, err
	}
	gap, err := s.books.Gap(ctx, caller.Name, min(r.Query.After, r.Through), past)
	if err != nil {
		return nil, err
	}
	amended, err := s.books.Amended(ctx, caller.Name, r.Query, page, r.Through)
	return &office.InboxEnd{Gap: *gap, Amended: amended, Losses: losses}, err
}

// billing returns the method that answers for a period, to a caller who may see it.
func billing[Item any](s *server, answer func(context.Context, office.Period, uint64, func(*Item) error) (*office.Summary, error)) method[office.Period, Item, office.Summary] {
	return func(ctx context.Context, caller client.Card, r *officeapi.Request[office.Period], each func(*Item) error) (*office.Summary, error) {
		s.awaitRetry()
		if err := s.authorize(ctx, caller, r); err != nil { // after the last wait, in which a grant may have been revoked
			return nil, err
		}
		if r.Query.Member == "" { // a month is being closed, and a backup is likely to follow at once
			s.books.copyLog(ctx) // Books.checkpoint reports a failure, and tries again
		}
		return answer(ctx, r.Query, r.Through, each)
	}
}

// authorize shows others' sums only to a caller whom the dealers would show every trade behind them.
func (s *server) authorize(ctx context.Context, caller client.Card, r *officeapi.Request[office.Period]) error {
	if r.Query.Member == caller.Name {
		return nil
	}
	grants, err := s.grants.get(ctx)
	if err != nil {
		return err
	}
	var claim read.GrantClaim
	if wire.Unmarshal(r.Grant, &claim) != nil || !claim.Holds(r.Ledger, caller.Sign) {
		grants = nil
	}
	if position, found := firstUncovered(grants, claim.Key, max(r.Through, 1)); found {
		return code.NotAuthorized.Errorf("no grant of %s covers position %d, so it may ask only for its own statement", caller.Name, position)
	}
	if name := r.Query.Member; name != "" && s.member.Ledger().Roster().AddressesOf(name) == nil {
		return code.UnknownMember.Errorf("%q has never been a member; check the name", name)
	}
	return nil
}

// firstUncovered returns the first position, up to last, that no grant to a key covers.
func firstUncovered(grants []client.Grant, key group.Encoded, last uint64) (position uint64, found bool) {
	for position = 1; ; {
		i := slices.IndexFunc(grants, func(g client.Grant) bool {
			return g.Key == key && g.From <= position && (g.To == 0 || g.To >= position)
		})
		if i < 0 || grants[i].To == 0 || grants[i].To >= last {
			return position, i < 0
		}
		position = grants[i].To + 1
	}
}
