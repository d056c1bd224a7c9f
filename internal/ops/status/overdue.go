package status

import (
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/remote"
)

// overdue holds, for each node, the sitting dealers that say it has not rekeyed since the
// draw before last. No header proves that, so it takes the word of more dealers than can lie.
type overdue map[sign.PublicKey]quorum.Seats

func (o overdue) hear(seat int, reply *remote.StatusReply) {
	if reply.Progress == nil {
		return
	}
	for _, id := range reply.Progress.Overdue {
		o[id] |= 1 << seat
	}
}

func (o overdue) has(id sign.PublicKey, n quorum.Size) bool { return o[id].Len() >= n.Threshold() }
