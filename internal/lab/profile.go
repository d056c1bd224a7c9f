package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/meter"
	"tidewater.example/sealed/internal/ops/devnet"
)

const longestProfile = 20 * time.Second

// profile takes a CPU profile of one process in each role, from the middle of
// the load on.
func (e *Experiment) profile(ctx context.Context, start time.Time, processes []devnet.Process, self *meter.Load) {
	half := e.Workload.Duration() / 2
	length := max(time.Second, min(longestProfile, half-time.Second)).Truncate(time.Second)
	if !retry.Sleep(ctx, time.Until(start)+half) {
		return
	}
	takers := make(map[string]func(io.Writer) error)
	if self != nil {
		name := meter.Clients
		if self.Part > 0 {
			name = fmt.Sprint(name, self.Part)
		}
		takers[name] = func(w io.Writer) error {
			if err := pprof.StartCPUProfile(w); err != nil {
				return err
			}
			retry.Sleep(ctx, length)
			pprof.StopCPUProfile()
			return nil
		}
	}
	sitting := e.Cluster.Committee(ctx)
	for _, p := range processes {
		if e.Cluster.Running(p) {
			takers[string(p.Role(sitting))] = func(w io.Writer) error {
				return download(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", p.LocalMonitor(), length/time.Second), w)
			}
		}
	}
	var wg sync.WaitGroup
	for role, take := range takers {
		wg.Go(func() {
			if err := writeFile(filepath.Join(e.Profiles, role+".prof"), take); err != nil {
				e.Log.Warn("no profile", "role", role, "error", err)
			}
		})
	}
	wg.Wait()
}

func writeFile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Close())
}

func download(ctx context.Context, url string, w io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	_, err = io.Copy(w, response.Body)
	return err
}
