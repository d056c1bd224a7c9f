package gateway

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/read"
)

// paddingDealers is dealers of whom the first f answer every query at once with so much junk. The others take a moment.
type paddingDealers struct {
	*fakeDealers
	junk []byte
}

func (n paddingDealers) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Read && slices.Index(n.Signing, to.Key) < n.Scope.Size.Faulty() {
		return n.junk, nil
	}
	if m == remote.Read {
		time.Sleep(time.Millisecond)
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// relayedToAReader returns the bytes that a reader is sent until it has heard every liar, as it
// must if they answer first. They pad their answers as far as the gateway lets them. No one call may bring more than most.
func relayedToAReader(r *rig, text read.Text, most int) (total int) {
	q := &read.Query{Epoch: 1, Trades: []int{0}, Secret: read.VaultShares, Text: text, ColumnSize: batch.MaxColumn}
	r.startGatewayOn(paddingDealers{r.fakeDealers, make([]byte, q.MaxAnswer(r.Scope.Size))})
	g := r.gateway.Load()
	token := strings.TrimPrefix(r.as(0).Authorization(g.members.audience, time.Now()), "Bearer ")
	request := &api.ReadRequest{Query: wire.Marshal(q), Want: uint32(r.Scope.Size)}
	for liars := uint64(1)<<r.Scope.Size.Faulty() - 1; liars&^request.Avoid != 0; {
		r.must(g.gate(r.ctx, api.Call{Procedure: api.GatewayServiceReadProcedure, Token: token}, func(ctx context.Context) error {
			response, err := g.Read(ctx, request)
			size := 0
			for _, a := range response.GetAnswers() {
				size += len(a.Answer)
				request.Avoid |= 1 << a.Seat
			}
			if size == 0 || size > most {
				r.t.Fatalf("one call brought %d bytes: %v", size, err)
			}
			total += size
			return err
		}))
	}
	return total
}

func TestPaddedColumnsComeInResponsesOfBoundedSize(t *testing.T) {
	simulate(t, 64, func(t *testing.T, r *rig) { relayedToAReader(r, read.Columns, readBudget+read.MaxAnswer) })
}

// A link of 1 Mbit/s carries 3.75 MB in the 30 s for which `sealed read` waits.
func TestPaddingWithinTheLimitCannotStopAReaderOnASlowLink(t *testing.T) {
	pad := func(t *testing.T, text read.Text) {
		simulate(t, 64, func(t *testing.T, r *rig) {
			if total := relayedToAReader(r, text, 1<<20); total > 3_750_000 {
				t.Errorf("the liars had the reader sent %d bytes", total)
			}
		})
	}
	t.Run("pieces", func(t *testing.T) { pad(t, read.Pieces) })
	t.Run("proven pieces", func(t *testing.T) { pad(t, read.ProvenPieces) })
}
