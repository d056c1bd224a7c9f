package salvage

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

// checksumSize is what [disk.WithChecksum] puts in front of a file's content.
const checksumSize = 4

// SaveDeposit makes a public file, in the form in which nodes keep theirs.
func SaveDeposit(path string, d *deposit.Deposit) error {
	return config.Create(path, disk.WithChecksum(d.Encode()), 0o644)
}

// LoadDeposit reads such a file. It goes by the proofs and not by the checksum, so that damage costs only the dealings that it hits.
func LoadDeposit(g *genesis.Genesis, path string) (*deposit.Deposit, error) {
	data, err := text.ReadBytes(path, checksumSize+deposit.MaxBytes)
	if err != nil {
		return nil, code.BadConfig.Errorf("--deposit: %v", err)
	}
	d, err := deposit.Parse(g, data[min(checksumSize, len(data)):])
	if err != nil {
		return nil, code.BadConfig.Errorf("--deposit: %s: %v; try another copy, such as a file deposit-EPOCH in any node's data folder", path, err)
	}
	return d, nil
}
