//go:build !linux

package origin

import (
	"errors"
	"net/netip"
)

func socketUser(_, _ netip.AddrPort) (int, error) { return 0, errors.ErrUnsupported }
