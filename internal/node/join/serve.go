package join

import (
	"context"
	"maps"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/recovery"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// The sizes of pieces.
const (
	stateBytes   = 64 << 10
	pagesBytes   = 256 << 10
	recordsCount = 512
)

var errNoPiece = code.Unavailable.Errorf("this node does not hold that piece")

// A Server answers nodes that join. It is safe for concurrent use.
type Server struct {
	Genesis *genesis.Genesis
	Store   *store.Store
	Reader  *cold.Reader

	computing sync.Mutex // so that a crowd of callers costs one core, and each state is computed once
	mu        sync.Mutex
	states    map[uint64][]byte // by volume; those of this epoch's offers, and of the ones before
}

// Offers returns the latest volumes that precede the previous epoch. A node that begins there has on its disk all that
// any node must keep. All dealers of an epoch offer the same ones, however many they have dropped.
func (s *Server) Offers(now *ledger.State) (offers remote.Offers) {
	catalogue := s.Reader.Catalogue
	r := catalogue.Last()
	if later := catalogue.Search(func(r *volume.Record) bool { return !r.Droppable(now.Committee.Epoch) }); later != nil {
		r = catalogue.Before(later)
	}
	for range remote.MaxOffers {
		if r == nil {
			break
		}
		if state, err := s.stateAfter(r); err == nil {
			offers = append(offers, remote.Offer{Volume: r.Number, Record: r.Hash(), State: hashPieces(state)})
		}
		r = catalogue.Before(r)
	}
	return offers
}

func hashPieces(state []byte) (hashes []digest.Hash) {
	for piece := range slices.Chunk(state, stateBytes) {
		hashes = append(hashes, digest.Sum(digest.SnapshotPiece, piece))
	}
	return hashes
}

func (s *Server) offered(number uint64) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.states[number]
}

func (s *Server) stateAfter(r *volume.Record) ([]byte, error) {
	s.computing.Lock()
	defer s.computing.Unlock()
	if state := s.offered(r.Number); state != nil {
		return state, nil
	}
	base := s.Store.Base()
	state := base.State
	if base.Volumes != r.Number+1 {
		last, err := s.Store.Block(r.LastHeight)
		if err != nil {
			return nil, err
		}
		after, err := recovery.StateAfter(s.Store, s.Genesis, last)
		if err != nil {
			return nil, err
		}
		state = wire.Marshal(after)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.states == nil {
		s.states = make(map[uint64][]byte)
	}
	s.states[r.Number] = state
	if len(s.states) > 2*remote.MaxOffers {
		delete(s.states, slices.Min(slices.Collect(maps.Keys(s.states))))
	}
	return state, nil
}

// Archived reports whether a piece is read from the archive.
func Archived(r *remote.SnapshotRequest) bool {
	return r.Kind == remote.TablePiece || r.Kind == remote.PagesPiece
}

// Piece returns one that the node has checked.
func (s *Server) Piece(ctx context.Context, r *remote.SnapshotRequest) (piece []byte, err error) {
	catalogue := s.Reader.Catalogue
	if catalogue.At(r.Volume) == nil {
		return nil, errNoPiece
	}
	switch r.Kind {
	case remote.StatePiece:
		if state := s.offered(r.Volume); r.Index <= len(state)/stateBytes {
			piece = state[r.Index*stateBytes : min(len(state), (r.Index+1)*stateBytes)]
		}
	case remote.RecordsPiece:
		var list records
		for n := r.Volume + 1 - min(r.Volume+1, uint64(min(r.Count, recordsCount))); n <= r.Volume; n++ {
			list = append(list, *catalogue.At(n))
		}
		piece = wire.Marshal(&list)
	case remote.TablePiece:
		piece, err = s.Reader.Table(ctx, r.Volume)
	case remote.PagesPiece:
		piece, err = s.Reader.Pages(ctx, r.Volume, r.Index, r.Count, pagesBytes)
	}
	if err != nil || len(piece) == 0 {
		return nil, errNoPiece
	}
	return piece, nil
}

type records []volume.Record

func (l *records) Code(c *wire.Codec) { wire.List(c, (*[]volume.Record)(l), recordsCount) }
