package node

// A wiped dealer finds its secrets beside its key file, and could vote as soon as it had the blocks. Its operator
// would then stop counting it as faulty, and the next wipes could take the last copies of a trade. So a node
// that has lost history does not vote, and is not ready, until it durably holds its columns again.

// noteDebt records that the node owes its columns, if it starts below its watermark, or has lost that.
// One block counts too: the last one is kept beside the watermark, but its columns are not.
func (n *node) noteDebt() error {
	var held uint64
	if tip := n.store.Tip(); tip != nil {
		held = tip.Header.Height
	}
	if held < n.before.Height || n.before.Unsure {
		return n.mark.OweColumns()
	}
	return nil
}

// settleDebt ends the debt once the node holds its columns up to the block at which it caught up. That is
// past the watermark, because batches that it had acknowledged may have been ordered while it was down.
func (n *node) settleDebt() error {
	if !n.mark.OwesColumns() || !n.caughtUp.Load() {
		return nil
	}
	n.owedUpTo.CompareAndSwap(0, n.now().Tip.Height)
	if n.store.MissingUpTo(n.owedUpTo.Load()) {
		return nil
	}
	if err := n.store.Sync(); err != nil {
		return err
	}
	n.Log.Info("this node holds its columns again", "height", n.owedUpTo.Load())
	return n.mark.SettleDebt()
}
