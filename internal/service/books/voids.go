package books

// A void ends its deal if the other party has had one, and only the delivery's whole list proves that it has not. A bulk void
// would so read all of its earlier voids again in each commit. The writer therefore keeps them from one commit to the next.

import "tidewater.example/sealed/deal"

const (
	// maxKnownVoids bounds the voids that are kept. Each takes about 150 bytes.
	maxKnownVoids = 1 << 20
	// voidsKeptFor is for how many positions they are kept after the last one.
	voidsKeptFor = 1 << 18
)

// knownVoids are those of the deliveries that the writer has read, with those that it has added.
type knownVoids struct {
	era        era // in which they are true, once they are committed
	byDelivery map[delivery]map[string][]sentVoid
	count      int
	last       int64 // the position of the latest
}

type sentVoid struct {
	position int64
	to       string
}

// forCommit returns k if it is still true and worth keeping, and otherwise none.
func (k knownVoids) forCommit(in era, position int64) knownVoids {
	if !in.is(k.era) || k.count > maxKnownVoids || position > k.last+voidsKeptFor {
		return knownVoids{era: in}
	}
	return k
}

// of returns the known voids of the same deal as one.
func (k *knownVoids) of(v *view, sent *void) ([]sentVoid, error) {
	if k.byDelivery == nil {
		k.byDelivery = make(map[delivery]map[string][]sentVoid)
	}
	ofDeal, known := k.byDelivery[sent.delivery]
	if !known {
		ofDeal = make(map[string][]sentVoid)
		k.byDelivery[sent.delivery] = ofDeal
	}
	var stored void
	var err error
	keep := func() {
		ofDeal[string(stored.deal)] = append(ofDeal[string(stored.deal)], sentVoid{stored.position, stored.sentTo})
		k.count++
	}
	if v.trusting { // unchecked voids have no delivery
		_, err = v.rows(&stored, `deal = $1`, []any{sent.deal}, keep)
	} else if !known {
		err = v.deliveredAt(&stored, sent.delivery, keep)
	}
	return ofDeal[string(sent.deal)], err
}

// add returns the other voids of the same deal. They do not say whether they took effect alone, but any that did has its ending already.
func (k *knownVoids) add(v *view, sent void) (changes []change, _ error) {
	others, err := k.of(v, &sent)
	if err != nil {
		return nil, err
	}
	for _, other := range others {
		if other.position != sent.position {
			changes = append(changes, change{position: other.position, kind: string(deal.KindVoid), sentTo: optional(other.to)})
		}
	}
	k.byDelivery[sent.delivery][string(sent.deal)] = append(others, sentVoid{sent.position, sent.sentTo})
	k.count, k.last = k.count+1, sent.position
	return changes, nil
}
