package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Certificates is how a dealer gets from a proposer the certificates that its abridged proposal only names.
var Certificates = peer.Method{ID: 72, Name: "certificates", Lane: peer.Prompt, MaxRequest: 32*ledger.MaxEntries + small, MaxReply: ReplyBudget}

// A DigestList names certificates.
type DigestList []digest.Hash

func (l *DigestList) Code(c *wire.Codec) { wire.List(c, (*[]digest.Hash)(l), ledger.MaxEntries) }

// A CertificateList answers a DigestList.
type CertificateList []batch.Certificate

func (l *CertificateList) Code(c *wire.Codec) {
	wire.List(c, (*[]batch.Certificate)(l), ledger.MaxEntries)
}

// Certificates returns certificates, which may not be those that were asked for.
func (n Node) Certificates(ctx context.Context, digests DigestList) (list CertificateList, _ error) {
	reply, err := n.Network.Call(ctx, n.Addr, Certificates, wire.Marshal(&digests))
	if err != nil {
		return nil, err
	}
	if err := wire.Unmarshal(reply, &list); err != nil {
		return nil, err
	}
	return list, nil
}
