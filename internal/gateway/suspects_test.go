package gateway

import (
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/gateway/throttle"
)

// framed has one lying dealer refuse just the trades of member 0, until the comparison convicts it.
// The acks are those of a cheat, but all the trades are good.
func framed(d *limiters, members []*account) {
	for n := 0; ; n++ {
		trades := make([]throttle.Trade[sign.PublicKey], len(members))
		for i, member := range members {
			trades[i] = throttle.Trade[sign.PublicKey]{Member: member.key, ID: share.ID{byte(n), byte(n >> 8)}}
		}
		trades[0].Refused.Add(0)
		if d.compare(trades) > 0 {
			return
		}
	}
}

// A lying gateway or a counterparty can point a member's trades out to a lying dealer.
func TestAMemberWhoseTradesArePointedOutIsNotThrottled(t *testing.T) {
	r, d, token := idleLimiters(t)
	submit := func(member int) (*visit, error) {
		return d.enter(api.Call{Procedure: api.GatewayServiceSubmitProcedure, Token: token(member)}, time.Now())
	}
	var members []*account
	for member := range rigMembers {
		v, err := submit(member)
		r.must(err)
		v.leave()
		members = append(members, v.member)
	}
	framed(d, members)

	var visits []*visit
	for range 100 {
		v, err := submit(0)
		r.must(err)
		visits = append(visits, v)
	}
	for _, v := range visits {
		v.leave()
	}

	// While others are being turned away it may still have one trade at a time.
	d.trades.Book(&new(account).trades, time.Now().Add(time.Hour))
	_, err := submit(0)
	r.must(err)
	_, err = submit(0)
	r.want(code.Overloaded, err)
	for range 2 {
		_, err = submit(1)
		r.must(err)
	}
}
