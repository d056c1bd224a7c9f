package search

import (
	"context"
	"log/slog"
	"slices"
	"strings"
)

// A listener reads a process's log. An honest process may raise no alarm, and blame no other, unless a fault has earned that.
type listener struct {
	t     *stormTrial
	self  *host
	attrs []slog.Attr
}

func (l *listener) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn || l.t.logs(l.self.Process)
}
func (l *listener) WithGroup(string) slog.Handler { return l }
func (l *listener) WithAttrs(attrs []slog.Attr) slog.Handler {
	return &listener{l.t, l.self, slices.Concat(l.attrs, attrs)}
}

func (l *listener) Handle(_ context.Context, r slog.Record) error {
	t, text, accused := l.t, r.Message, (*host)(nil)
	r = r.Clone()
	r.AddAttrs(l.attrs...)
	r.Attrs(func(a slog.Attr) bool {
		text += " " + a.String()
		t.byKey.Range(func(_, h any) bool {
			if (a.Key == "dealer" || a.Key == "sender" || a.Key == "gateway") && h.(*host).Name == a.Value.String() {
				accused = h.(*host)
			}
			return true
		})
		return true
	})
	if l.t.logs(l.self.Process) {
		t.say("    %s: %s", l.self.Name, text)
	}
	switch {
	case !l.self.Up() || l.self.everLied.Load():
	case accused != nil && (accused.everLied.Load() || accused.lostDisk.Load()):
	case l.self.lostDisk.Load() && (strings.HasPrefix(text, "the record of this dealer's votes is lost") || strings.HasPrefix(text, "both copies of a secrets file")):
	case l.self.lostKeys.Load() && (strings.HasPrefix(text, "key: the key file is lost") || strings.HasPrefix(text, "locked out")):
	case l.self.wasFull.Load() && (mentionsFullDisk(text) || strings.HasPrefix(text, "the disk is nearly full")):
	case strings.HasPrefix(text, "key: the ledger lists no node"): // a successor that is early, or a node that was replaced
	case accused != nil && accused == t.host(t.lyingGateway().Key) && t.plan.has("gateway decrees"):
	case r.Level >= slog.LevelError:
		t.failLater("alarm", "%s: %s", l.self.Name, text)
	case strings.HasPrefix(text, "refused") && accused != nil && !strings.Contains(text, "error=unavailable"):
		t.failLater("blame", "%s: %s", l.self.Name, text)
	}
	return nil
}
