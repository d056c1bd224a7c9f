package order

// A lock outlasts the engine's directory, in the mirror. So its spare must too: the dealer
// may be the only honest one that has seen the polka.

import (
	"errors"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node/order/machine"
)

// writeSpare makes s durable in the directory and, at the same time, in the mirror.
func (e *Engine) writeSpare(s *spare) error {
	if e.cfg.Mirror == nil {
		return e.spare.write(s)
	}
	mirrored := make(chan error, 1)
	go func() { mirrored <- e.cfg.Mirror.SetSpare(e.cfg.Chain.Epoch, e.freeInMirror, wire.Marshal(s)) }()
	err := e.spare.write(s)
	return errors.Join(err, <-mirrored)
}

// keepSpare protects both copies of the spare that was last written.
func (e *Engine) keepSpare() {
	e.spare.keep()
	e.freeInMirror = 1 - e.freeInMirror
}

// findSpare is spareFiles.find, for the mirror too.
func (e *Engine) findSpare(lock mark) (block *machine.Block, polkas []*votes) {
	block, polkas = e.spare.find(e.rules, lock)
	if e.cfg.Mirror == nil {
		return block, polkas
	}
	for slot := range 2 {
		var s spare
		if wire.Unmarshal(e.cfg.Mirror.Spare(slot), &s) != nil || s.polka.round != lock.round {
			continue
		}
		if b := e.rules.Block(lock.height, s.header, s.body); b.ID == lock.block {
			block, polkas, e.freeInMirror = b, append(polkas, &s.polka), 1-slot
		}
	}
	return block, polkas
}
