package main

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

// The node that is asked holds no stolen key. It only says that epoch 1 is the latest.
func TestANodeCannotEndTheHandoversEarly(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cluster, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Nodes: 4})
	check(t, err)
	t.Cleanup(func() { cluster.Down(); cluster.Close() })
	program, err := exec.LookPath("sealed")
	check(t, err)
	cluster.Command = []string{program}
	check(t, cluster.Up(ctx))
	check(t, cluster.Handover(ctx))
	check(t, cluster.Handover(ctx))
	sitting, honest := cluster.Committee(ctx).Epoch, cluster.Nodes()[0]

	ports, release, err := devnet.ReservePorts(1)
	check(t, err)
	defer release()
	liar := fmt.Sprint("127.0.0.1:", ports[0])
	links, err := peer.New(sign.NewKey(), peer.Options{Listen: liar})
	check(t, err)
	defer links.Close()
	links.Handle(remote.Committee, func(ctx context.Context, _ peer.Caller, request []byte) ([]byte, error) {
		var epoch remote.Epoch
		wire.Unmarshal(request, &epoch)
		return cluster.Remote(honest).Committee(ctx, min(cmp.Or(uint64(epoch), 1), 1))
	})

	for name, address := range map[string]string{"control, an honest node": honest.Address, "a lying node": liar} {
		out, err := exec.CommandContext(ctx, program, "handovers", "--genesis", cluster.GenesisPath(), "--node", address).CombinedOutput()
		whole := strings.Contains(string(out), fmt.Sprintf("epoch %d,", sitting))
		passesForWhole := err == nil && !strings.Contains(string(out), "unknown")
		if passesForWhole && !whole || address != liar && (err != nil || !whole) {
			t.Errorf("%s: epoch %d sits, but the command ended with error %v after printing only:\n%s", name, sitting, err, out)
		}
	}
}
