package catchup

// A Place is a node's tip, as far as it bears on what a survey proves.
type Place struct {
	Epoch, Height uint64
	MayClose      bool // the next block may be the epoch's last
}

// Bounds reports whether a survey that found a quorum level with p shows that, when the node started, nobody had signed
// beyond the epoch of now, or more than two blocks beyond its height.
//
// A survey speaks only for the committee that it asked. The next block may have had a seal that the quorum lacked. If that
// block closed the epoch, the next committee needed nobody from that quorum, and may have gone any distance since.
func (p Place) Bounds(now Place) bool {
	return p.Epoch == now.Epoch && (!p.MayClose || now.Height > p.Height)
}

// Place returns the node's tip.
func (v View) Place() Place { return Place{v.Committee.Epoch, v.Height, v.MayClose} }
