package main

import (
	"context"
	"fmt"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/mend"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/disk"
)

type mendCommand struct {
	genesisFlag
	Dir    string   `arg:"" help:"The data folder to mend. Its node must be stopped."`
	Others []string `arg:"" help:"Other nodes' data folders, of which only history/log is needed. They are only read, and need not be trusted."`
}

func (c *mendCommand) Run(ctx context.Context) error {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	report, err := mend.Run(ctx, disk.OS, g, c.Dir, c.Others)
	if err != nil {
		return err
	}
	for _, record := range report.Mended {
		fmt.Printf("Mended %v.\n", record)
	}
	for _, record := range report.Lacking {
		fmt.Printf("Could not mend %v.\n", record)
	}
	if len(report.Lacking) > 0 {
		return code.Unavailable.Errorf("these copies are not enough; run it again with more nodes' folders, and keep them all")
	}
	fmt.Printf("%s has all its blocks and manifests. Start its node, and the others will fetch what they lack.\n", c.Dir)
	return nil
}
