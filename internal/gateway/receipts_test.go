//go:build !race

package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/pin"
)

// Sixteen members send good trades in padded requests, and leave the receipts untaken for two
// seconds. Every dealer is honest and prompt. In the control they send as much, and take them.
func TestUntakenReceiptsKeepNoHonestTradeOut(t *testing.T) {
	if overHTTP {
		t.Skip("the attackers speak frames")
	}
	const attackers, rounds, round, mostPlaces = 16, 4, 2 * time.Second, 13
	const perRound = (1<<15)/mostPlaces + 100
	for name, takes := range map[string]bool{"control": true, "untaken": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				r := buildRig(t, newFakeDealers(t, 4))
				r.simulated = true
				r.writeRoster(1, r.members[:rigMembers], r.authority)
				listener, dial := r.listen()
				ctx, stop := context.WithCancel(r.ctx)
				key := sign.NewKey()
				var running, honest sync.WaitGroup
				defer running.Wait()
				defer stop()
				running.Go(func() {
					serve(ctx, Config{Genesis: r.genesis, Key: key, Roster: r.roster, Network: r.fakeDealers}, listener)
				})
				audience := api.Audience{Ledger: r.genesis.ID(), Gateway: key.Public()}
				r.client = connectOver(dial, audience, "gateway:1")
				defer r.client.Close()
				r.until(r.client, "the gateway follows the order", func(s *api.StatusResponse) bool { return s.Height > 0 })
				splitter, err := share.NewSplitter(r.chain.Scope(r.chain.Committee.Epoch), r.Vault, r.chain.Committee.AuditKey(), r.Delivery)
				r.must(err)
				var splits [][]byte
				for range rounds * round / (50 * time.Millisecond) {
					splits = append(splits, wire.Marshal(splitter.Split(r.draft(0))))
				}

				// Pings fill the connection's queue with pongs, so that no answer can join it.
				ping := []byte{3, 10: 0}
				var open []*tls.Conn
				jam := func() *tls.Conn {
					config := pin.Client(func(sign.PublicKey) bool { return true })
					config.NextProtos = []string{"sealed-frames/1"}
					conn, err := dial.Dial(ctx, "gateway:1", config)
					r.must(err)
					open = append(open, conn)
					if takes {
						go io.Copy(io.Discard, conn)
					}
					conn.Write(ping)
					synctest.Wait()
					conn.Write(bytes.Repeat(ping, 6000))
					return conn
				}
				// A refusal cannot be queued either, so the gateway stops reading: that is how it shows.
				calls := uint32(0)
				offer := func(conn *tls.Conn, member, places int) (letIn bool) {
					token := strings.TrimPrefix(r.as(member).Authorization(audience, time.Now()), "Bearer ")
					body, _ := proto.Marshal(&api.SubmitRequest{Split: wire.Marshal(splitter.Split(r.draft(member)))})
					body = protowire.AppendBytes(protowire.AppendTag(body, 99, protowire.BytesType), make([]byte, (places-1)*placeBytes))
					calls++
					frame := binary.BigEndian.AppendUint32([]byte{1, byte(len(api.GatewayServiceSubmitProcedure)), byte(len(token))}, calls)
					frame = append(binary.BigEndian.AppendUint32(frame, uint32(len(body))), api.GatewayServiceSubmitProcedure+token...)
					conn.SetWriteDeadline(time.Now().Add(time.Microsecond))
					conn.Write(append(frame, body...))
					_, err := conn.Write(ping)
					return err == nil
				}

				var refused atomic.Int64
				honest.Go(func() {
					for i, split := range splits {
						time.Sleep(50 * time.Millisecond)
						honest.Go(func() {
							if _, err := r.client.Submit(ctx, r.as(attackers+1+i%20), split); err != nil {
								refused.Add(1)
							}
						})
					}
				})
				for range rounds {
					left := perRound
					for member := 1; member <= attackers && left > 0; member++ {
						for _, places := range []int{mostPlaces, 1} {
							for conn := jam(); left > 0 && offer(conn, member, places); {
								left--
							}
						}
					}
					time.Sleep(round)
					for _, conn := range open {
						conn.NetConn().Close()
					}
					open = nil
					synctest.Wait()
				}
				honest.Wait()
				t.Logf("beside %d requests a second, %d of %d honest trades were turned away", calls/rounds/2, refused.Load(), len(splits))
				if refused.Load() > int64(len(splits))/4 {
					t.Errorf("%d of %d honest trades were turned away, each from a member who held nothing", refused.Load(), len(splits))
				}
			})
		})
	}
}
