package salvage

// StopStore makes every later read of one folder's history fail.
func (r *Remains) StopStore(folder int) { _ = r.histories[folder].store.Close() }
