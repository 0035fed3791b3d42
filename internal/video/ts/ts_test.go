package ts

import "testing"

func TestStuffingAfterAPacketOfSoundIsNoPartOfIt(t *testing.T) {
	if _, got := new(PES).Add(Packet{Begins: true, Payload: []byte("\x00\x00\x01\xc0\x00\x05\x80\x00\x00ab\xff\xff")}); string(got) != "ab" {
		t.Errorf("got %q", got)
	}
}

func FuzzPackets(f *testing.F) {
	f.Add(Pack(1, []byte{2, 0, 1, 7}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for sections, pes := new(Sections), new(PES); len(data) >= PacketLen; data = data[PacketLen:] {
			pes.Add(Parse(data))
			for _, s := range sections.Add(Parse(data)) {
				if len(s) != SectionLen(s) {
					t.Errorf("a section is %x", s)
				}
			}
		}
	})
}
