//go:build !linux

package plain

import "errors"

func renameNoReplace(_, _ string) error { return errors.ErrUnsupported }
