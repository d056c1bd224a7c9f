package s3

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"tidewater.example/sealed/internal/storage/archive"
)

// trialLasts is how long the outcome of a trial is believed. A refusal to delete leaves a line in the store's audit log, and a put leaves a file.
const trialLasts = time.Hour

// noVersion is the version that S3 gives a file which was put without versioning. The next such put destroys it.
const noVersion = "null"

func isRecent(trial *time.Time) bool { return trial != nil && time.Since(*trial) < trialLasts }

func isUnsupported(answer minio.ErrorResponse) bool {
	return answer.StatusCode == http.StatusMethodNotAllowed || answer.StatusCode == http.StatusNotImplemented
}

func lacksVersion(c archive.Copy) bool { return c.Version == "" || c.Version == noVersion }

// CheckKeeps implements [archive.Keeper]. It asks to delete a version that does not exist, which only a refusal shows to be forbidden.
func (b *Bucket) CheckKeeps(ctx context.Context) error {
	if isRecent(b.refused.Load()) {
		return nil
	}
	works := b.Check(ctx) == nil // a key that is refused everything has yet to get its rights
	err := b.retrying(ctx, func() error {
		return b.client.RemoveObject(ctx, b.bucket, b.key("no-such-file"), minio.RemoveObjectOptions{VersionID: noVersion})
	})
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.AccessDenied || isUnsupported(answer):
		if works {
			b.refused.Store(new(time.Now()))
		}
		return nil
	case err == nil || answer.Code == minio.NoSuchKey || answer.Code == minio.NoSuchVersion:
		return fmt.Errorf("the nodes' key may delete, so one bad node could empty the bucket; give the key the policy of docs/archive.md: %w", archive.ErrUnsafe)
	}
	return err
}

// CheckLasts implements [archive.Expirer]. It goes by the bucket's rules, and by what the store has said of the files that
// were read. Neither is enough alone: some stores date no file, and some have rules that S3's interface does not show.
func (b *Bucket) CheckLasts(ctx context.Context) error {
	if err := b.checkLifecycle(ctx); err != nil {
		return err
	}
	if err := b.checkExpiring(ctx); err != nil {
		return err
	}
	return b.checkVersioned(ctx)
}

// noteRead keeps what an answer shows of how long files last. A node reads every file back before it drops its own copy.
func (b *Bucket) noteRead(c archive.Copy, info *minio.ObjectInfo) {
	if !info.Expiration.IsZero() {
		b.expiring.Store(&c)
	}
	if lacksVersion(c) {
		b.bare.Store(true)
	}
}

// checkExpiring asks again about a copy that had a date of deletion, so the verdict ends with the rule.
func (b *Bucket) checkExpiring(ctx context.Context) error {
	c := b.expiring.Load()
	if c == nil {
		return nil
	}
	var info minio.ObjectInfo
	err := b.retrying(ctx, func() (err error) {
		info, err = b.client.StatObject(ctx, b.bucket, b.key(c.Name), minio.StatObjectOptions{VersionID: c.Version})
		return err
	})
	switch {
	case minio.ToErrorResponse(err).StatusCode == http.StatusNotFound: // the next read of another file has the date
	case err != nil:
		return err
	case !info.Expiration.IsZero():
		return fmt.Errorf("the bucket's lifecycle rule %q expires its files, one of them on %s; remove it: %w",
			info.ExpirationRuleID, info.Expiration.Format(time.DateOnly), archive.ErrUnsafe)
	}
	b.expiring.CompareAndSwap(c, nil)
	return nil
}

// checkVersioned makes a trial put once a copy with no version has been read. That copy is safe if puts now get versions.
func (b *Bucket) checkVersioned(ctx context.Context) error {
	if !b.bare.Load() || isRecent(b.versioned.Load()) {
		return nil
	}
	c, err := archive.PutBytes(ctx, b, "trial", []byte("\n"))
	if err != nil {
		return err
	}
	if lacksVersion(c) {
		return fmt.Errorf("the store gives these files no version, so one node could overwrite what the others rely on; "+
			"have versioning cover this prefix: %w", archive.ErrUnsafe)
	}
	b.versioned.Store(new(time.Now()))
	return nil
}
