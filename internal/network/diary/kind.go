package diary

import "slices"

// The kinds of device, of network, and of route by which the video comes. The first of each is the zero value.
var (
	Devices  = [8]string{"program", "computer", "phone", "tablet", "television"}
	Networks = [4]string{"unknown", "ethernet", "wifi", "cellular"}
	Routes   = [4]string{"mesh", "sharing", "server", "hls"}
)

// Kind packs those three in a byte. A name that is not known stands for the first.
func Kind(device, network, route string) byte {
	index := func(names []string, name string) byte {
		if name == "" {
			return 0
		}
		return byte(max(slices.Index(names, name), 0))
	}
	return index(Devices[:], device)<<4 | index(Networks[:], network)<<2 | index(Routes[:], route)
}

// Names is the inverse of [Kind].
func Names(kind byte) (device, network, route string) {
	if device = Devices[kind>>4&7]; device == "" {
		device = Devices[0]
	}
	return device, Networks[kind>>2&3], Routes[kind&3]
}
