package s3

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// S3's clients are told to repeat a request after a server's error or a broken connection. These bound
// that, so that a store which is failing gets at most one request a second more from each node.
const (
	maxAttempts                  = 3
	retriesPerSecond, retryBurst = 1, 10
	retryPause                   = 100 * time.Millisecond // the longest before the second attempt; it doubles
)

// retrying makes a request that is safe to repeat. A put is not one: its data is a stream, and its caller tries again.
func (b *Bucket) retrying(ctx context.Context, request func() error) error {
	for attempt := 1; ; attempt++ {
		err := request()
		if !isPassing(err) || attempt == maxAttempts || !b.retries.Allow() {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(rand.N(retryPause << (attempt - 1))):
		}
	}
}

// isPassing reports whether the same request may well succeed a moment later.
func isPassing(err error) bool {
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return false
	}
	_, broken := errors.AsType[net.Error](err)
	return broken || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}
