package custody

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// whispersPerSeat leaves room for a peer's plea and its answer, and a repeat of each.
const whispersPerSeat = 4

// A whisper is one message of a late opening.
type whisper struct {
	seat    int
	from    sign.PublicKey
	message []byte
}

// Whisper queues a late opening from the dealer of a seat, which the caller has authenticated.
// Each seat has room of its own, and what does not fit will be sent again.
func (k *Keeper) Whisper(seat int, from sign.PublicKey, message []byte) {
	if k.whispering[seat].Add(1) > whispersPerSeat {
		k.whispering[seat].Add(-1)
		return
	}
	k.whispers <- whisper{seat, from, message}
}

func (k *Keeper) send(host Host, s *ledger.State, out handover.Output) {
	for _, note := range out.Notes {
		k.post(host, s.Committee, note, k.fanOut.recipients(s, k.ID, note))
	}
	if out.Rekey != nil && !k.unsaved {
		if out.RekeyTo == s.Committee.Size().All() {
			out.RekeyTo = k.fanOut.recipients(s, k.ID, out.Rekey)
		}
		k.post(host, s.Committee, out.Rekey, out.RekeyTo)
	}
	if out.Reset != nil {
		select {
		case k.resets <- reset{wire.Marshal(&ledger.Note{Handover: out.Reset}), s.Registry.Gateways}:
		default:
		}
	}
	for _, m := range out.Direct {
		k.Network.Send(remote.Dealer(k.Network, m.To).Addr, remote.Whisper, wire.Marshal((*remote.Whispered)(&m.Body)))
	}
}

func (k *Keeper) post(host Host, sitting *committee.Committee, message []byte, to quorum.Seats) {
	note := &ledger.Note{Handover: message}
	encoded := wire.Marshal(note)
	for seat := range to.Each() {
		if dealer := sitting.Seats[seat]; dealer.Key == k.ID {
			host.Post(note)
		} else {
			remote.Dealer(k.Network, dealer).Post(encoded)
		}
	}
}
