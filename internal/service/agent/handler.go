package agent

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	jsonv2 "github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/text"
)

const (
	// callTimeout bounds one call of the SDK, and the wait for a caller's request.
	callTimeout = 30 * time.Second
	// The limiters bound the requests that hold a body in memory, and further ones wait unread. A
	// request takes a place for each placeBytes that it brings, and one at least.
	postPlaces = 64
	getPlaces  = 8
	placeBytes = 16 << 10
	// waitPlaces are for callers whose requests are on disk, and who have waited for asideAfter, and for callers that wait for their inbox.
	waitPlaces = 128
	asideAfter = time.Second

	openAPIPath = "/openapi.json"

	jsonType  = "application/json"
	bytesType = "application/octet-stream"
)

func (a *Agent) handler() http.Handler {
	mux := http.NewServeMux()
	api := router{humago.New(mux, apiConfig()), &a.tally, a.unlessProfileChanged}
	a.routeTrades(api)
	a.routeOutbox(api)
	a.routeDeals(api)
	a.routeReads(api)
	a.routeMember(api)
	a.routeStatement(api)
	a.routeHealth(api)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		refuse(w, errNotFound.Errorf("there is no operation %s %s; /openapi.json lists them", r.Method, r.URL.Path))
	})

	limiters := map[string]*semaphore.Weighted{http.MethodPost: semaphore.NewWeighted(postPlaces), http.MethodGet: semaphore.NewWeighted(getPlaces)}
	waiting := semaphore.NewWeighted(waitPlaces)
	description := sync.OnceValue(func() []byte { return mustMarshal(api.OpenAPI()) }) // Huma's own handler fills its cache with no lock
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w = patientWriter{w}
		if err := a.check(w, r); err != nil {
			refuse(w, err)
			return
		}
		if r.URL.Path == openAPIPath { // anybody may ask for it, so it takes no caller's place
			w.Header().Set("Content-Type", "application/openapi+json")
			_, _ = w.Write(description()) // the caller may be gone
			return
		}
		// These must answer in an outage too, when all other calls hang.
		urgent := r.URL.Path == outboxPath || r.URL.Path == healthPath || r.URL.Path == metricsPath
		if limiter := limiters[r.Method]; limiter != nil && !urgent {
			places := placesOf(r)
			if limiter.Acquire(r.Context(), places) != nil {
				refuse(w, client.ErrUnavailable.Errorf("the agent is stopping, and did not take the request"))
				return
			}
			// The wait for a place is not the caller's delay. Go itself writes "100 Continue" as the body is read.
			patientWriter{w}.renew()
			held := &holding{limiter, waiting, places}
			defer func() { held.limiter.Release(places) }()
			r = r.WithContext(context.WithValue(r.Context(), holdingKey{}, held))
		}
		r.Header.Set("Content-Type", jsonType) // each operation takes one type, and curl calls any body a form
		mux.ServeHTTP(w, r)
	})
}

// A holding is a request's places, and the limiter that it has them from.
type holding struct {
	limiter, waiting *semaphore.Weighted
	places           int64
}

type holdingKey struct{}

// stepAside has a caller that waits long for a queued request leave its places to new ones. It returns once that is so, or the
// wait is over. If too many wait already, and the ledger is stalled, it ends the wait, and the caller is told that its request is queued.
func stepAside(ctx context.Context, j *job, stalled func() bool, endWait func()) {
	held, limited := ctx.Value(holdingKey{}).(*holding)
	for limited && held.limiter != held.waiting {
		select {
		case <-j.done:
			return
		case <-j.blocked:
			return
		case <-ctx.Done():
			return
		case <-time.After(asideAfter):
		}
		if !leavePlaces(ctx) && stalled() {
			endWait()
		}
	}
}

// leavePlaces moves a request among those that wait, and reports whether there was room.
func leavePlaces(ctx context.Context) bool {
	held, limited := ctx.Value(holdingKey{}).(*holding)
	if !limited || held.limiter == held.waiting {
		return true
	}
	if !held.waiting.TryAcquire(held.places) {
		return false
	}
	held.limiter.Release(held.places)
	held.limiter = held.waiting
	return true
}

func placesOf(r *http.Request) int64 {
	size := r.ContentLength
	if r.Method != http.MethodPost { // its body is never read
		return 1
	}
	if size < 0 {
		size = client.MaxBody
	}
	return min(1+(size-1)/placeBytes, getPlaces)
}

func apiConfig() huma.Config {
	config := huma.DefaultConfig("sealed-agent", "1")
	config.Info.Description = "One member's way to a sealed ledger. Every trade in an answer has been verified against genesis."
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil // the page would load scripts from elsewhere
	config.RejectUnknownQueryParameters = true
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{
		"token": {Type: "http", Scheme: "bearer", Description: "The text of " + TokenFile + " in the agent's profile."},
	}
	config.Security = []map[string][]string{{"token": {}}}
	format := huma.DefaultJSONFormat
	format.Unmarshal = func(data []byte, value any) error {
		return jsonv2.Unmarshal(text.Decode(data), value, jsonv2.RejectUnknownMembers(true))
	}
	config.Formats = map[string]huma.Format{jsonType: format, "json": format}
	return config
}

// check refuses a stranger, and a request that could be read in two ways. It has the connection closed after the
// answer if the caller is a stranger or has sent a needless body, which Go's server would otherwise wait for.
func (a *Agent) check(w http.ResponseWriter, r *http.Request) error {
	unknown := a.authenticate(r)
	needlessBody := r.ContentLength != 0 && r.Method != http.MethodPost
	if unknown != nil || needlessBody {
		w.Header().Set("Connection", "close")
	}
	if unknown == nil {
		noteToken(r)
	}
	if r.URL.Path == openAPIPath {
		return nil
	}
	if unknown != nil {
		return unknown
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return client.ErrMalformed.Errorf("the query: %v", err)
	}
	for name, values := range query {
		if len(values) > 1 || values[0] == "" {
			return client.ErrMalformed.Errorf("the parameter %q is empty, or given twice", name)
		}
	}
	return checkKeyHeader(r)
}

func refuse(w http.ResponseWriter, err error) {
	p := problemOf(err)
	if p.Code == errBadToken {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	w.Header().Set("Content-Type", jsonType)
	w.WriteHeader(p.GetStatus())
	_ = json.NewEncoder(w).Encode(p) // the caller may be gone
}

// A reply is an answer of status 200.
type reply[Body any] struct{ Body Body }

// A router takes operations, and counts their answers.
type router struct {
	huma.API
	tally  *tally
	review func(context.Context, *Problem) *Problem // has the last word on each error
}

// route registers an operation, given as "METHOD /path", and turns its errors into Problems.
func route[In, Out any](api router, pattern string, op huma.Operation, handle func(context.Context, *In) (*Out, error)) {
	op.Method, op.Path, _ = strings.Cut(pattern, " ")
	op.BodyReadTimeout = callTimeout
	huma.Register(api.API, op, func(ctx context.Context, in *In) (*Out, error) {
		out, err := handle(ctx, in)
		if err != nil {
			p := api.review(ctx, problemOf(err))
			api.tally.note(op.OperationID, p.Code)
			return nil, p
		}
		api.tally.note(op.OperationID, "ok")
		return out, nil
	})
}

// unqueued is for an operation that its caller must repeat if the ledger does not serve it in time, or has yet to admit a new key.
func unqueued[In, Out any](a *Agent, handle func(context.Context, *In) (*Out, error)) func(context.Context, *In) (*Out, error) {
	return func(ctx context.Context, in *In) (*Out, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		before := a.Roster()
		out, err := handle(ctx, in)
		return out, a.unlessAwaitingDecree(before, err)
	}
}

// unlessAwaitingDecree has a caller repeat its request while the member's new key is not admitted yet, which is no fault of the request.
// It goes by the roster from before the call that failed, since the decree may have come between the refusal and now.
func (a *Agent) unlessAwaitingDecree(before *client.Roster, err error) error {
	if !errors.Is(err, client.ErrUnknownMember) || len(a.member.Addresses()) == 1 {
		return err
	}
	if _, admitted := before.ByKey(a.member.Address().Sign); admitted {
		return err
	}
	return client.ErrUnavailable.Errorf("the member's new key is not admitted yet (%v)", err)
}

// jsonOf describes a body that Huma cannot see the type of.
func jsonOf[T any](api huma.API) map[string]*huma.MediaType {
	return map[string]*huma.MediaType{jsonType: {Schema: api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[T](), true, "")}}
}

// describeBody describes the body of a POST that takes raw bytes, so that the SDK's own parser judges them.
func describeBody[T any](api huma.API, path string) {
	api.OpenAPI().Paths[path].Post.RequestBody.Content = jsonOf[T](api)
}
