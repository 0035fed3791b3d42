package timed

import (
	"encoding/binary"
	"slices"
)

// spliceEvent is what a splice_insert, or one of the segmentation descriptors of a time_signal, announces or cancels.
type spliceEvent struct {
	id        eventID
	cancelled bool
	from, to  int // its bytes in the section, if it is a descriptor
}

// eventID has the command too, since each numbers its own events.
type eventID struct {
	command byte
	number  uint32
}

// In a section, the command's type is at commandAt, and the checksum is the last sumLen bytes.
const commandAt, sumLen = 13, 4

// descriptorsAt returns where the length of a time_signal's descriptors is.
func descriptorsAt(section []byte) int { return commandAt + 2 + 4*int(section[commandAt+1]>>7) }

func eventsOf(section []byte) (events []spliceEvent) {
	const encrypted, segmentation, idEnd = 0x80, 2, 10
	be := binary.BigEndian
	if _, err := ParseSplice(section); err != nil || section[4]&encrypted != 0 {
		return nil
	} else if command := section[commandAt:]; command[0] == spliceInsert {
		return []spliceEvent{{id: eventID{spliceInsert, be.Uint32(command[1:])}, cancelled: command[5]&0x80 != 0}}
	} else if command[0] != timeSignal {
		return nil
	}
	for at, end := descriptorsAt(section)+2, len(section)-sumLen; at+2 <= end && at+2+int(section[at+1]) <= end; {
		d := section[at : at+2+int(section[at+1])]
		if d[0] == segmentation && len(d) > idEnd && string(d[2:6]) == "CUEI" {
			events = append(events, spliceEvent{eventID{timeSignal, be.Uint32(d[6:])}, d[idEnd]&0x80 != 0, at, at + len(d)})
		}
		at += len(d)
	}
	return events
}

// without returns a section that no longer announces an event, or nil if it had no other.
func without(section []byte, id eventID) []byte {
	events, be := eventsOf(section), binary.BigEndian
	i := slices.IndexFunc(events, func(e spliceEvent) bool { return e.id == id && !e.cancelled })
	if i < 0 {
		return section
	} else if len(events) == 1 {
		return nil
	}
	rest := slices.Concat(section[:events[i].from], section[events[i].to:len(section)-sumLen])
	for _, length := range [][]byte{rest[1:], rest[descriptorsAt(rest):]} {
		be.PutUint16(length, be.Uint16(length)-uint16(events[i].to-events[i].from))
	}
	return be.AppendUint32(rest, checksum(rest))
}
