package salvage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/node/depositor"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
)

// SaveDeposit makes a public file, in the form in which nodes keep theirs.
func SaveDeposit(path string, d *deposit.Deposit) error {
	return config.Create(path, disk.WithChecksum(d.Encode()), 0o644)
}

// LoadDeposit reads such a file, and leaves out the dealings that are damaged.
func LoadDeposit(g *genesis.Genesis, path string) (*deposit.Deposit, error) {
	d, err := depositor.Read(disk.OS, path, g)
	if err != nil {
		return nil, code.BadConfig.Errorf("--deposit: %s: %v; try another copy, such as a file deposit-EPOCH in any node's data folder", path, err)
	}
	return d, nil
}

// CheckDealings fails if a deposit that was read from a file has too few good dealings to give the key.
func CheckDealings(d *deposit.Deposit, path string) error {
	if good, needed := d.Dealers().Len(), d.Committee.Size().Threshold(); good < needed {
		return code.Damaged.Errorf("--deposit: %s is damaged or cut short: it has %d good dealings, and it takes %d; "+
			"try another copy, such as a file deposit-%d in any node's data folder", path, good, needed, d.Committee.Epoch)
	}
	return nil
}

// RecoverVaultKey joins operators' parts of a deposit.
func RecoverVaultKey(g *genesis.Genesis, depositPath string, partPaths ...string) (key group.Scalar, _ error) {
	d, err := LoadDeposit(g, depositPath)
	if err == nil {
		err = CheckDealings(d, depositPath)
	}
	if err != nil {
		return key, err
	}
	var parts []*deposit.Part
	for _, path := range partPaths {
		part := new(deposit.Part)
		data, err := text.ReadBytes(path, deposit.MaxPart)
		if err == nil {
			err = wire.Unmarshal(data, part)
		}
		if err != nil {
			return key, code.BadConfig.Errorf("--part: %s: %v; have its operator run `sealed operator open-deposit` again", path, err)
		}
		if !d.Fits(part) {
			return key, code.BadConfig.Errorf("--part: %s is of another deposit; have its operator open that of epoch %d of this ledger", path, d.Committee.Epoch)
		}
		parts = append(parts, part)
	}
	return d.Recover(parts...)
}

// LoadReceipts reads and verifies receipts. Each path is a file, or a folder that holds nothing else but hidden files.
func LoadReceipts(g *genesis.Genesis, paths ...string) (receipts []*client.Receipt, _ error) {
	for _, path := range paths {
		files := []string{path}
		entries, err := os.ReadDir(path)
		entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return strings.HasPrefix(e.Name(), ".") })
		if err == nil && len(entries) > 0 {
			files = nil
			for _, e := range entries {
				files = append(files, filepath.Join(path, e.Name()))
			}
		}
		for _, file := range files {
			data, err := text.ReadBytes(file, text.MaxDocument)
			if err != nil {
				return nil, code.BadConfig.Errorf("--receipt: %v; give a receipt's file, or a folder of them", err)
			}
			receipt, err := client.VerifyReceipt(g, data)
			if err != nil {
				return nil, fmt.Errorf("--receipt: %s: %w", file, err)
			}
			receipts = append(receipts, receipt)
		}
	}
	return receipts, nil
}
