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
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/api"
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

const (
	// maxRequest is what a connection may send after its handshake. It carries one call, which may name hundreds of spans of written-off trades.
	maxRequest = 32 << 10
	// maxMemberCalls bounds one member's calls under way, so that it cannot take all of the database's connections.
	maxMemberCalls = 4
	// readTimeout is how long a caller has for its handshake and its request, and the dealers to say who may call.
	readTimeout = 10 * time.Second
	// maxWait bounds how long a call may wait for the books to catch up.
	maxWait = 10 * time.Minute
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
	if err := b.checkLastTrade(ctx, m); err != nil {
		tasks.Go(func() error { return err })
		return tasks.Wait()
	}
	s := newServer(ctx, m.WithTimeout(readTimeout), b, log)
	s.metrics = newMetrics(w, s.tips)
	mux := http.NewServeMux()
	mux.Handle("POST "+officeapi.InboxPath, handle(s, s.inbox))
	mux.Handle("POST "+officeapi.StatementPath, handle(s, billing(s, b.Statement)))
	mux.Handle("POST "+officeapi.ItemsPath, handle(s, billing(s, b.Items)))
	mux.Handle("POST "+officeapi.CorrectionsPath, handle(s, billing(s, b.Corrections)))
	mux.Handle("POST "+officeapi.DisclosurePath, handle(s, s.disclose))
	mux.Handle("POST "+officeapi.AcceptancesPath, handle(s, s.acceptances))
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNotFound)
		json.NewEncoder(w).Encode(officeapi.Frame[any, any]{Code: code.Malformed, Message: "the office has no such call"})
	})
	web := &http.Server{
		Handler: mux, ReadTimeout: readTimeout, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx }, ConnContext: api.ConnContext,
	}
	web.SetKeepAlivesEnabled(false)
	settings := pin.Server(m.Keys().Signer())
	settings.ClientAuth = tls.RequireAnyClientCert

	calls := s.startWatching(ctx, tasks, m, listener, w, files)
	context.AfterFunc(ctx, func() { web.Close() })
	tasks.Go(func() error { return b.Follow(ctx, loggedSource{m, log}) })
	tasks.Go(func() error { return s.retryLost(ctx) })
	tasks.Go(func() error { return b.keepUp(ctx, log) })
	tasks.Go(func() error { return b.checkpoint(ctx, log) })
	tasks.Go(func() error { return s.countLacking(ctx) })
	tasks.Go(func() error { return web.Serve(tls.NewListener(limited{calls}, settings)) })
	return tasks.Wait()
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

// limited is a listener whose connections can each send a handshake and one request.
type limited struct{ net.Listener }

func (l limited) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return pin.Limit(conn, pin.FromClient+maxRequest), nil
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

// A method answers one call of a member, for books that have reached the request's position.
type method[Query, Item, End any] func(ctx context.Context, caller client.Card, r *officeapi.Request[Query], each func(*Item) error) (*End, error)

func handle[Query, Item, End any](s *server, answer method[Query, Item, End]) http.HandlerFunc {
	type frame = officeapi.Frame[Item, End]
	return func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		request, err := decodeRequest[Query](r)
		out := newAnswerWriter(w, s.books.answering)
		defer out.close()
		var end *End
		if err == nil {
			end, err = admit(s, r, request, answer, func(item *Item) error { return out.write(frame{Item: item}) })
		}
		s.metrics.noteCall(r.Context(), r.URL.Path, began, err)
		if refusal, ok := errors.AsType[*code.Error](err); ok {
			out.write(frame{Code: refusal.Code, Message: refusal.Message})
		} else if err == nil {
			out.write(frame{End: end})
		} else if r.Context().Err() == nil {
			s.log.Error("failed to answer a call", "path", r.URL.Path, "error", err)
			out.write(frame{Code: code.Unavailable, Message: "the office's database failed"})
		}
	}
}

func decodeRequest[Query any](r *http.Request) (*officeapi.Request[Query], error) {
	request, decoder := new(officeapi.Request[Query]), json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil || decoder.More() {
		return nil, code.Malformed.Errorf("the request is not one JSON object of the right form")
	}
	return request, nil
}

// admit answers a call if its key is a member's under the roster in force.
func admit[Query, Item, End any](s *server, r *http.Request, request *officeapi.Request[Query], answer method[Query, Item, End], each func(*Item) error) (*End, error) {
	if request.Ledger != s.member.Ledger().ID() {
		return nil, code.BadConfig.Errorf("the office keeps another ledger's books")
	}
	key, err := pin.Key(*r.TLS)
	if err != nil {
		return nil, err
	}
	caller, _, err := s.tips.holder(r.Context(), key)
	if err != nil {
		return nil, err
	}
	defer api.ServingMember(r.Context(), key)()
	underWay := s.countCall(key, 1)
	defer s.countCall(key, -1)
	if underWay > maxMemberCalls {
		return nil, code.Overloaded.Errorf("%s has %d calls under way; wait for one", caller.Name, maxMemberCalls)
	}
	waiting, cancel := context.WithTimeout(r.Context(), time.Duration(min(max(request.WaitMs, 0), maxWait.Milliseconds()))*time.Millisecond)
	defer cancel()
	if !s.books.AwaitMigration(waiting) {
		return nil, s.books.Provisionally(r.Context(), s.member, request.Through, func(ctx context.Context) error {
			_, err := answer(ctx, caller, request, each)
			return err
		})
	}
	if err := s.books.Await(waiting, request.Through); err != nil {
		return nil, err
	}
	return answer(r.Context(), caller, request, each)
}

func (s *server) countCall(key client.PublicKey, change int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls[key] += change
	return s.calls[key]
}

func (s *server) inbox(ctx context.Context, caller client.Card, r *officeapi.Request[office.Query], each func(*office.Entry) error) (*office.Gap, error) {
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
	return s.books.Gap(ctx, caller.Name, min(r.Query.After, r.Through), past)
}

// billing returns the method that answers for a period, to a caller who may see it.
func billing[Item any](s *server, answer func(context.Context, office.Period, uint64, func(*Item) error) (*office.Summary, error)) method[office.Period, Item, office.Summary] {
	return func(ctx context.Context, caller client.Card, r *officeapi.Request[office.Period], each func(*Item) error) (*office.Summary, error) {
		if err := s.authorize(ctx, caller, r); err != nil {
			return nil, err
		}
		s.awaitRetry()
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
