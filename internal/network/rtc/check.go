package rtc

import (
	"net/netip"

	"github.com/pion/stun/v4"
)

// answerCheck returns the answer to an ICE check that has been decoded, or nil if that is not authentic.
func answerCheck(request *stun.Message, from netip.AddrPort, password string) []byte {
	integrity := stun.NewShortTermIntegrity(password)
	if integrity.Check(request) != nil {
		return nil
	}
	seenFrom := &stun.XORMappedAddress{IP: from.Addr().AsSlice(), Port: int(from.Port())}
	answer, err := stun.Build(request, stun.BindingSuccess, seenFrom, integrity, stun.Fingerprint)
	if err != nil {
		return nil
	}
	return answer.Raw
}
