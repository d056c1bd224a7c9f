package main

import (
	"fmt"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
)

// These are public keys as arguments.
type (
	holderKey [32]byte
	grantKey  [32]byte
	// A grantedKey must be on the ledger already. That catches a typo, so its checksum may be left out.
	grantedKey [32]byte
)

func (k *holderKey) UnmarshalText(typed []byte) (err error) {
	*k, err = genesis.HolderKey.Parse(typed)
	return err
}

func (k *grantKey) UnmarshalText(typed []byte) (err error) {
	*k, err = genesis.GrantKey.Parse(typed)
	return err
}

func (k *grantedKey) UnmarshalText(typed []byte) error {
	if len(typed) == 2*len(k) {
		return wire.FromHex(k[:], typed)
	}
	return (*grantKey)(k).UnmarshalText(typed)
}

func keysAs[To, From ~[32]byte](keys []From) []To {
	converted := make([]To, len(keys))
	for i, key := range keys {
		converted[i] = To(key)
	}
	return converted
}

type authorityPublicKey struct {
	Key string `required:"" placeholder:"FILE" help:"The holder's key file."`
}

func (c *authorityPublicKey) Run() error { return printHolderKey(config.LoadKey(c.Key)) }

func printHolderKey(key *sign.PrivateKey, err error) error {
	if err == nil {
		_, err = fmt.Println(genesis.HolderKey.Format(key.Public()))
	}
	return err
}
