package console

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/term"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/status"
)

// web/uplot is dist/ of the npm package uplot 1.6.32, unchanged.
//
//go:embed web
var web embed.FS

// Config says which ledger to show, and where.
type Config struct {
	Genesis string // the file's path
	Profile string // a member's folder, without which there are no look-ups
	Port    uint16 // on the loopback; 0 for any

	// Seeds are the addresses of nodes to start from, besides those of genesis.
	Seeds []string
}

// A Console watches a ledger and serves the page.
type Console struct {
	URL string

	observer *status.Observer
	member   *client.Member
	watch    *watch
	server   *http.Server
}

// Start returns once the page can be loaded, even if the ledger is down.
func Start(config Config) (_ *Console, err error) {
	c := new(Console)
	if c.observer, err = status.Observe(config.Genesis, config.Seeds...); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if config.Profile != "" {
		if c.member, err = client.Open(config.Profile); err != nil {
			return nil, err
		}
		if c.member.Ledger().Genesis().ID() != c.observer.Genesis.ID() {
			return nil, code.BadConfig.Errorf("profile: is for another ledger than %s; choose a member of this one", config.Genesis)
		}
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", config.Port))
	if err != nil {
		return nil, code.BadConfig.Errorf("port: %v; stop whatever uses it, or choose another", err)
	}
	c.URL = fmt.Sprintf("http://%v/", listener.Addr())
	c.watch = startWatch(c.observer)
	c.server = &http.Server{Handler: routes(c.picture, c.lookup), ReadTimeout: 10 * time.Second, WriteTimeout: 3 * lookupTimeout, IdleTimeout: time.Minute}
	go c.server.Serve(listener)
	return c, nil
}

// Close stops serving and watching.
func (c *Console) Close() {
	if c.server != nil {
		c.server.Close()
		c.watch.stop()
	}
	if c.member != nil {
		c.member.Close()
	}
	c.observer.Close()
}

// Show opens the page if there is a person at a terminal, with a desktop.
func (c *Console) Show() {
	opener, desktop := "xdg-open", os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != ""
	if runtime.GOOS == "darwin" {
		opener, desktop = "open", os.Getenv("SSH_CONNECTION") == ""
	}
	if desktop && term.IsTerminal(int(os.Stdout.Fd())) {
		go exec.Command(opener, c.URL).Run() // if it fails, the URL has been printed
	}
}

func (c *Console) picture() *picture {
	p := c.watch.picture()
	p.CanLookUp = c.member != nil
	return p
}

func routes(picture func() *picture, lookup func(context.Context, string) (*proof, error)) http.Handler {
	page, _ := fs.Sub(web, "web")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /api/picture", func(w http.ResponseWriter, _ *http.Request) { reply(w, picture()) })
	mux.HandleFunc("GET /api/trades/{id}", func(w http.ResponseWriter, r *http.Request) {
		if p, err := lookup(r.Context(), r.PathValue("id")); err != nil {
			reply(w, map[string]any{"code": code.Of(err), "error": err.Error()})
		} else {
			reply(w, p)
		}
	})
	return guard(mux)
}

func reply(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(v)
}

// The page runs its own files only, and cannot turn text into markup.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// guard turns away other sites' pages: those that name us from their own origin,
// and those that have pointed their own host name at the loopback. Any port will
// do, so that the console can be reached through a tunnel.
func guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, origin, site := (&url.URL{Host: r.Host}).Hostname(), r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
		local := host == "127.0.0.1" || host == "localhost" || host == "::1"
		foreign := origin != "" && origin != "http://"+r.Host || site != "" && site != "same-origin" && site != "none"
		if !local || foreign {
			http.Error(w, "the console is for this machine's own browser; type its address", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}
