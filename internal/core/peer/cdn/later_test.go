package cdn_test

import (
	"encoding/binary"
	"reflect"
	"testing"

	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/future"
)

func TestTheNextVersionsNewsReadsAsTodays(t *testing.T) {
	known := wire.Bulletin{Topic: stream.Programme, Version: 1, Body: []byte("body")}
	news := []byte{0, 0, 0, 7}
	for _, frame := range append(future.Kinds(), future.Bulletin(), future.Message(known.Append(nil))) {
		news = append(binary.BigEndian.AppendUint16(news, uint16(len(frame))), frame...)
	}
	if got, err := cdn.DecodeNews(news); err != nil || !reflect.DeepEqual(got, cdn.Edition{Next: 7, Bulletins: []stream.Bulletin{stream.Bulletin(known)}}) {
		t.Errorf("got %+v, %v", got, err)
	}
}
