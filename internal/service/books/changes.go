package books

// These are the reads that lead from a sale to its changes, and back.

const (
	// changesTogether is the seconds of delivery whose changes are read at once.
	changesTogether = 1 << 10
	// maxKnownChanges bounds the memory of one answer. Each change takes about 300 bytes.
	maxKnownChanges = 1 << 20
)

// knownChanges keeps the changes of the deliveries that one answer has read. Only a whole list proves that a deal has none.
type knownChanges struct {
	closings []closing
	own      map[string][]change // unless nil, all that the answer needs: see readOwn
	near     map[delivery]map[string][]change
	count    int
}

func newKnownChanges(closings ...closing) *knownChanges {
	return &knownChanges{closings: closings, near: make(map[delivery]map[string][]change)}
}

// of returns those of a sale's changes that matter in the closings, in order.
func (k *knownChanges) of(v *view, sold *sale) ([]change, error) {
	if sold.oneSided {
		return nil, nil
	}
	if k.own != nil {
		return k.own[string(sold.deal)], nil
	}
	near := delivery{sold.class, sold.start &^ (changesTogether - 1)}
	ofDeal, known := k.near[near]
	if !known {
		if k.count > maxKnownChanges {
			*k = *newKnownChanges(k.closings...)
		}
		var err error
		ofDeal, err = v.changes(near.class, span{near.start, near.start + changesTogether}, k.closings...)
		if err != nil {
			return nil, err
		}
		k.near[near], k.count = ofDeal, k.count+1+len(ofDeal)
	}
	return ofDeal[string(sold.deal)], nil
}

// changes returns, by deal, the changes that matter in some closings to the deals of a class that start within a span.
func (v *view) changes(class int64, starts span, closings ...closing) (ofDeal map[string][]change, err error) {
	var c change
	ofDeal = make(map[string][]change)
	keep := func() {
		c.reason = nil
		ofDeal[string(c.deal)] = append(ofDeal[string(c.deal)], c)
	}
	if v.trusting { // unchecked changes have no delivery
		const ofSales = `deal IN (SELECT deal FROM deals WHERE class_s = $1 AND start_s >= $2 AND start_s < $3)`
		_, err = v.rows(&c, ofSales, []any{class, starts.from, starts.to}, keep)
	} else {
		err = v.delivered(&c, class, starts, keep)
	}
	for id, changes := range ofDeal {
		ofDeal[id] = decisive(changes, closings...)
	}
	return ofDeal, err
}

// dealsOf returns, by its ID, the first acceptance of each deal that some changes are about. It proves that the others have none.
func (v *view) dealsOf(changes []change) (map[string]*sale, error) {
	ids := make([][]byte, len(changes))
	for i, c := range changes {
		ids[i] = c.deal
	}
	found, err := v.findDeals(ids)
	if err != nil {
		return nil, err
	}
	var sold sale
	sought := make(map[delivery]map[string]bool)
	for _, c := range changes {
		if found[string(c.deal)] != nil {
			continue
		}
		if sought[c.delivery] == nil {
			sought[c.delivery] = make(map[string]bool)
		}
		sought[c.delivery][string(c.deal)] = true
	}
	for d, ids := range sought {
		err := v.deliveredAt(&sold, d, func() {
			if ids[string(sold.deal)] {
				found[string(sold.deal)] = new(sold)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}
