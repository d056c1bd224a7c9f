package books

// A call is read, its caller is admitted, and it waits for the books. server.go has the methods that then answer it.

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
)

const (
	// maxRequest is what any connection may send after its handshake. Only a member's closings take more: see makeRoom.
	maxRequest = 32 << 10
	// maxHeader is the part of maxRequest that is left for HTTP and TLS.
	maxHeader = 2 << 10
	// maxMemberCalls bounds one member's calls under way, so that it cannot take all of the database's connections.
	maxMemberCalls = 4
	// readTimeout is how long a caller has for its handshake and its request, and the dealers to say who may call.
	readTimeout = 10 * time.Second
	// writeTimeout is how long a caller may leave the next part of an answer unread.
	writeTimeout = officeapi.MemberSilence
	// maxWait bounds how long a call may wait for the books to catch up.
	maxWait = 10 * time.Minute
)

// limited is a listener whose connections can each send a handshake and one request.
type limited struct{ net.Listener }

func (l limited) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return pin.Limit(conn, pin.FromClient+maxRequest), nil
}

// limitKey finds a call's *pin.Limited in its context.
type limitKey struct{}

func connContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(api.ConnContext(ctx, conn), limitKey{}, conn.(*tls.Conn).NetConn())
}

// A method answers one call of a member, for books that have reached the request's position.
type method[Query, Item, End any] func(ctx context.Context, caller client.Card, r *officeapi.Request[Query], each func(*Item) error) (*End, error)

func handle[Query, Item, End any](s *server, answer method[Query, Item, End]) http.HandlerFunc {
	type frame = officeapi.Frame[Item, End]
	return func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		request, err := readRequest[Query](s, w, r)
		out := newAnswerWriter(w, s.books.answering)
		defer out.close()
		var end *End
		if err == nil {
			end, err = serve(s, r, request, answer, func(item *Item) error { return out.write(frame{Item: item}) })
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

func readRequest[Query any](s *server, w http.ResponseWriter, r *http.Request) (*officeapi.Request[Query], error) {
	if r.ContentLength > maxRequest-maxHeader {
		_, leave, err := s.admit(r)
		if err != nil {
			return nil, err
		}
		defer leave()
		if err := s.makeRoom(w, r); err != nil {
			return nil, err
		}
	}
	return decodeRequest[Query](r.Body)
}

// makeRoom lets a member send a long request, if the ledger has written off so many trades that two closings can be that long.
func (s *server) makeRoom(w http.ResponseWriter, r *http.Request) error {
	writtenOff, err := s.tips.writtenOff(r.Context())
	if err != nil {
		return err
	}
	if room := maxRequest + 2*officeapi.Set(writtenOff).LongestSubset(); r.ContentLength > room {
		return code.TooLarge.Errorf("the request has %d bytes, and the office takes %d; name only positions that are written off", r.ContentLength, room)
	}
	r.Context().Value(limitKey{}).(*pin.Limited).Lift()
	return http.NewResponseController(w).SetReadDeadline(time.Now().Add(officeapi.MemberSilence))
}

func decodeRequest[Query any](body io.Reader) (*officeapi.Request[Query], error) {
	request, decoder := new(officeapi.Request[Query]), json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil || decoder.More() {
		return nil, code.Malformed.Errorf("the request is not one JSON object of the right form")
	}
	return request, nil
}

// admit counts a call as under way until leave is called, if its key is a member's under the roster in force.
func (s *server) admit(r *http.Request) (_ *admission, leave func(), _ error) {
	key, err := pin.Key(*r.TLS)
	if err != nil {
		return nil, nil, err
	}
	caller, err := s.tips.admit(r.Context(), key)
	if err != nil {
		return nil, nil, err
	}
	served := api.ServingMember(r.Context(), key)
	leave = func() {
		s.countCall(key, -1)
		served()
	}
	if s.countCall(key, 1) > maxMemberCalls {
		leave()
		return nil, nil, code.Overloaded.Errorf("%s has %d calls under way; wait for one", caller.card.Name, maxMemberCalls)
	}
	return caller, leave, nil
}

func (s *server) countCall(key client.PublicKey, change int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls[key] += change
	return s.calls[key]
}

// serve answers a member's call once the books have reached its position.
func serve[Query, Item, End any](s *server, r *http.Request, request *officeapi.Request[Query], answer method[Query, Item, End], each func(*Item) error) (*End, error) {
	if request.Ledger != s.member.Ledger().ID() {
		return nil, code.BadConfig.Errorf("the office keeps another ledger's books")
	}
	caller, leave, err := s.admit(r)
	if err != nil {
		return nil, err
	}
	defer leave()
	waiting, cancel := context.WithTimeout(r.Context(), time.Duration(min(max(request.WaitMs, 0), maxWait.Milliseconds()))*time.Millisecond)
	defer cancel()
	if !s.books.AwaitMigration(waiting) {
		return nil, s.books.Provisionally(r.Context(), s.member, request.Through, func(ctx context.Context) error {
			_, err := whileAdmitted(ctx, caller, request, answer, each)
			return err
		})
	}
	if err := s.books.Await(waiting, request.Through); err != nil {
		return nil, err
	}
	end, err := whileAdmitted(r.Context(), caller, request, answer, each)
	if _, doubted := errors.AsType[doubtError](err); doubted {
		s.books.doubts.await(waiting)
		return whileAdmitted(r.Context(), caller, request, answer, each)
	}
	return end, err
}

// whileAdmitted answers unless the caller's key has been retired during a wait, and stops if it is retired during the answer.
func whileAdmitted[Query, Item, End any](ctx context.Context, caller *admission, request *officeapi.Request[Query], answer method[Query, Item, End], each func(*Item) error) (*End, error) {
	if err := caller.extendTo(ctx, request.Through); err != nil {
		return nil, err
	}
	end, err := answer(ctx, caller.card, request, func(item *Item) error {
		if err := caller.check(); err != nil {
			return err
		}
		return each(item)
	})
	if err != nil {
		return nil, err
	}
	return end, caller.check()
}
