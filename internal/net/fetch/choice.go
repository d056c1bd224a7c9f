package fetch

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/sealed/internal/protocol/committee"
)

// choose returns the peer to ask next, or nil if there is none now.
func (s *Scheduler) choose(now time.Time, search *Search) *peer {
	// A preferred peer that was passed over is asked as soon as it recovers, which may spare a rebuild.
	waiting := search.copying > 0
	for _, p := range search.preferred {
		if !search.asked[p] && s.prefers(now, search, p) {
			if s.hasRoom(now, search, p) {
				return p
			}
			waiting = true
		}
	}
	// A copy that is a little late will mostly still come. One part meanwhile shows how slow dealers are.
	probing := search.Parts > 1 && search.parts+search.timely > 0 && search.copy != nil && search.copy.awaited(now, &s.window)
	if waiting || probing {
		return nil
	}
	if len(search.tiers) == 0 {
		search.waves /= 2 // the preferred peers' lateness says less of the sources
	}
	busy := false // some source in good standing has a full share, and will soon have room
	for tier := range search.Sources {
		p, others := s.draw(now, search, tier, true)
		if p != nil {
			return p
		}
		busy = busy || others
	}
	if busy {
		return nil
	}
	for tier := range search.Sources {
		if p, _ := s.draw(now, search, tier, false); p != nil {
			return p
		}
	}
	// Failed sources and the fallback take turns, so that neither keeps the search from the other.
	again := s.drawFailed(now, search)
	if again != nil && !search.repeated {
		return again
	}
	p := s.drawAny(now, search, len(search.Sources))
	if !search.peersLeft(len(search.Sources) + 1) {
		p = s.drawAny(now, search, len(search.Sources)+1)
	}
	return cmp.Or(p, again)
}

// drawAny picks a peer of a tier, and one in bad standing only if no other is left there.
func (s *Scheduler) drawAny(now time.Time, search *Search, tier int) *peer {
	p, busy := s.draw(now, search, tier, true)
	if p == nil && !busy {
		p, _ = s.draw(now, search, tier, false)
	}
	return p
}

// drawFailed returns the source that failed a search longest ago, if it is time to ask that one again.
func (s *Scheduler) drawFailed(now time.Time, search *Search) *peer {
	if search.late == 0 { // the search will soon end, and its caller can begin another
		return nil
	}
	for _, f := range search.failed {
		if now.Sub(f.at) >= probeEvery && f.peer.late == 0 && s.hasRoom(now, search, f.peer) {
			return f.peer
		}
	}
	return nil
}

func (search *Search) hasSource(p *peer) bool {
	return slices.ContainsFunc(search.Sources, func(tier []committee.Node) bool {
		return slices.ContainsFunc(tier, func(n committee.Node) bool { return n.Key == p.Key })
	})
}

// draw picks at random among a tier's peers of one standing that have room. It also reports
// whether there are any of that standing at all.
func (s *Scheduler) draw(now time.Time, search *Search, tier int, good bool) (drawn *peer, some bool) {
	if tier == len(search.tiers) {
		nodes := search.LastResort
		if tier < len(search.Sources) {
			nodes = search.Sources[tier]
		} else if tier == len(search.Sources) {
			nodes = search.Fallback
		}
		search.tiers = append(search.tiers, s.candidates(search, nodes))
	}
	total := 0
	for _, p := range search.tiers[tier] {
		if search.favours(now, p) != good {
			continue
		}
		some = true
		if s.hasRoom(now, search, p) {
			weight := 1
			if search.Priority != Live && now.Sub(p.served) < sampleLife && !s.mayDawdle(search, p) {
				weight = warmWeight
			}
			total += weight
			if s.random.IntN(total) < weight {
				drawn = p
			}
		}
	}
	return drawn, some
}

// mayDawdle reports whether a search for blocks should look beyond a peer that has served it, because
// its slow answer may well be its own doing. That is so while the link carries next to nothing. A very slow answer is
// also suspect on a link that is not narrow, and on one that seems long, since all who were timed may be liars.
// On a narrow link it may be a lost packet, unless the peer is never quicker and most dealers timed are as slow.
func (s *Scheduler) mayDawdle(search *Search, p *peer) bool {
	w := &s.window
	switch {
	case search.Priority != Blocks || search.Wait > 0:
		return false
	case w.rate > 0 && w.rate <= minWindow:
		return p.took > minPatience
	case w.rate == 0 || w.rate > narrowRate || w.distance() > 0: // at 0 it has yet to be measured
		return p.took > overflowDelay
	}
	return min(p.took, p.quickest, w.median) > overflowDelay
}

// favours reports whether a search takes a peer to be in good standing. A live one overlooks past
// lateness, or liars could be prompt until a vote waits on them, and would then all come first.
func (search *Search) favours(now time.Time, p *peer) bool {
	return p.inGoodStanding(now) || search.Priority == Live && p.late == 0 && !p.lied
}

func (s *Scheduler) candidates(search *Search, nodes []committee.Node) []*peer {
	peers := make([]*peer, 0, len(nodes))
	for _, n := range nodes {
		if p := s.peer(n); n.Key != s.self && !search.asked[p] {
			peers = append(peers, p)
		}
	}
	return peers
}

func (search *Search) strikeOff(p *peer) {
	search.asked[p] = true
	for i, tier := range search.tiers {
		search.tiers[i] = slices.DeleteFunc(tier, func(other *peer) bool { return other == p })
	}
}
