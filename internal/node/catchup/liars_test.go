package catchup_test

import "time"

// A liar is a dealer that holds every sealed block, and cannot forge another.
type liar interface {
	// claim is the height that it tells, if it answers.
	claim(*world) (uint64, bool)
	// serve may reply to a node that has the blocks up to had, with those up to last.
	serve(w *world, had uint64, wait time.Duration, reply func(last uint64, ok bool))
}

var liars = []liar{boaster{}, laggard{}, dripper{}, withholder{}, silent{}}

// A boaster claims a height that nobody will reach, and sends false blocks.
type boaster struct{}

func (boaster) claim(*world) (uint64, bool) { return 1 << 60, true }

func (boaster) serve(_ *world, _ uint64, _ time.Duration, reply func(uint64, bool)) { reply(0, false) }

// A laggard says that nothing has happened, so that a node might vote too soon.
type laggard struct{}

func (laggard) claim(*world) (uint64, bool) { return 0, true }

func (laggard) serve(_ *world, _ uint64, _ time.Duration, reply func(uint64, bool)) { reply(0, true) }

// A dripper sends one true block at a time, and each after seconds.
type dripper struct{}

func (dripper) claim(w *world) (uint64, bool) { return w.sealed + 1, true }

func (dripper) serve(w *world, had uint64, _ time.Duration, reply func(uint64, bool)) {
	w.after(dripDelay, func() { reply(min(had+1, w.sealed), true) })
}

// A withholder looks like the source on an idle ledger: it waits, and sends nothing.
type withholder struct{}

func (withholder) claim(w *world) (uint64, bool) { return w.sealed, true }

func (withholder) serve(w *world, _ uint64, wait time.Duration, reply func(uint64, bool)) {
	w.after(wait, func() { reply(0, true) })
}

// A silent dealer takes every call and answers none.
type silent struct{}

func (silent) claim(*world) (uint64, bool) { return 0, false }

func (silent) serve(*world, uint64, time.Duration, func(uint64, bool)) {}
