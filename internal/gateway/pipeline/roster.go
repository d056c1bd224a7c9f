package pipeline

// From version 4 a split names the roster that its author went by, and a block counts it only under that one.
// So a change of roster ends every trade in the pipeline, and all the trades of a batch name one roster.

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
)

func (t *Trade[T]) roster() uint64 { return t.Prepared.Split.Commitment.Roster }

// NoteRoster takes the number of a roster that a block has named. If it is new, every trade in the pipeline
// fails with code.StaleRoster. Do not call it in an epoch whose splits name no roster.
func (p *Pipeline[T]) NoteRoster(number uint64) {
	if number <= p.roster {
		return
	}
	p.roster = number
	why := p.staleRoster()
	for _, t := range slices.Concat(p.queue, p.again) {
		p.fail(t.Ticket, why)
	}
	p.queue, p.waiting, p.again = nil, 0, nil
	for _, f := range p.flights {
		p.abandon(f)
	}
}

func (p *Pipeline[T]) staleRoster() error {
	return code.StaleRoster.Errorf("roster %d is in force; split the trade again", p.roster)
}

// abandon fails the trades of a batch that no block can count. The batch itself goes on until a block
// has listed it, because dealers charge it to the gateway's quota until then.
func (p *Pipeline[T]) abandon(f *flight[T]) {
	why := p.staleRoster()
	for i := range f.awaited().Each() {
		p.fail(f.slots[i].ticket, why)
		f.slots[i].ticket = *new(T)
	}
	f.abandoned = true
}
