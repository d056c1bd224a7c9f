package node

// A wiped dealer finds its secrets beside its key file, and could vote as soon as it had the blocks. Its operator
// would then stop counting it as faulty, and the next wipes could take the last copies of a trade. So a node
// that has lost history does not vote, and is not ready, until it durably holds its columns again.

// noteDebt records that the node owes its columns, if it starts below its watermark, or has lost that.
// One block counts too: the last one is kept beside the watermark, but its columns are not.
func (bf *backfill) noteDebt() error {
	var held uint64
	if tip := bf.store.Tip(); tip != nil {
		held = tip.Header.Height
	}
	if held < bf.before.Height || bf.before.Unsure {
		return bf.mark.OweColumns()
	}
	return nil
}

// settleDebt ends the debt once the node holds its columns up to the block at which it caught up. That is
// past the watermark, because batches that it had acknowledged may have been ordered while it was down.
func (bf *backfill) settleDebt() error {
	if !bf.mark.OwesColumns() || !bf.caughtUp.Load() {
		return nil
	}
	bf.owedUpTo.CompareAndSwap(0, bf.now().Tip.Height)
	if bf.missingUpTo(bf.owedUpTo.Load()) {
		return nil
	}
	if err := bf.store.Sync(); err != nil {
		return err
	}
	bf.Log.Info("this node holds its columns again", "height", bf.owedUpTo.Load())
	return bf.mark.SettleDebt()
}

// hasJoined reports whether a node that has caught up may call itself stocked. One that a decree has added must
// durably hold every column up to the block at which it first asked, since its pool's other nodes may then be retired.
func (bf *backfill) hasJoined(v *view) bool {
	if !v.Handover.Joining(bf.self) {
		return v.Handover.KeyEntry(bf.self) != nil // its decree may be in the very next block
	}
	bf.joinsAt.CompareAndSwap(0, v.Tip.Height)
	if !bf.joined.Load() && !bf.missingUpTo(bf.joinsAt.Load()) && bf.must(bf.store.Sync(), "syncing columns") == nil {
		bf.Log.Info("this node holds its seat's columns, and asks to take part in draws", "height", bf.joinsAt.Load())
		bf.joined.Store(true)
	}
	return bf.joined.Load()
}
