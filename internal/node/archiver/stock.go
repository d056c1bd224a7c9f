package archiver

import "errors"

var errOwed = errors.New("it has yet to find its old volumes in its archive")

// Whole returns nil only if the node has evidence that its archives hold every dropped volume. A nil Archiver has dropped none.
func (a *Archiver) Whole() error {
	if a != nil && a.lost.Load() > 0 {
		return errors.New("its archive lacks volumes that it has dropped")
	}
	return a.Fit()
}

// Fit returns nil unless the node's dropped volumes are a reason not to take a seat.
func (a *Archiver) Fit() error {
	if a != nil && a.Store.OwesVolumes() {
		return errOwed
	}
	return nil
}
