package servers

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/core/mesh"
)

var sample = List{CDN: "https://cdn.example.org", Servers: []Server{
	{Role: Member, ID: 7, Address: "https://a.example.org"},
	{Role: Member, ID: 1 << 60, Address: "https://b.example.org"},
	{Role: Tracker, Address: "https://t.example.org"},
	{Role: Relay, Address: "https://r.example.org", Key: make([]byte, 32)},
	{Role: Relay, Key: make([]byte, 32)},
}}

func revise(t testing.TB, old, wanted List) (next List, slots []mesh.Addr) {
	next, err := old.Revise(wanted)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range next.Servers {
		slots = append(slots, s.Slot)
	}
	return next, slots
}

func TestAServerKeepsItsSlotWhileItIsListed(t *testing.T) {
	first, slots := revise(t, List{}, sample)
	if !slices.Equal(slots, []mesh.Addr{2, 3, 4, 5, 0}) || first.CDN != sample.CDN {
		t.Fatalf("the first list is %+v", first)
	}
	moved := Server{Role: Member, ID: 1 << 60, Address: "https://c.example.org"}
	added := Server{Role: Relay, Address: "https://s.example.org"}
	second, slots := revise(t, first, List{Servers: []Server{added, sample.Servers[3], moved, sample.Servers[2]}})
	if !slices.Equal(slots, []mesh.Addr{2, 5, 3, 4}) {
		t.Errorf("the second list is %+v", second)
	}
	if got := second.Addresses(Member, Tracker); !slices.Equal(got, []string{moved.Address, "https://t.example.org"}) {
		t.Errorf("its trackers are %v", got)
	}
}

func TestAListThatCannotBeSentIsRefused(t *testing.T) {
	var many List
	for i := range Most + 1 {
		many.Servers = append(many.Servers, Server{Role: Relay, Address: fmt.Sprint("https://r", i)})
	}
	revise(t, List{}, List{Servers: many.Servers[:Most]})
	for why, wanted := range map[string]List{
		"at most 62":   many,
		"listed twice": {Servers: []Server{sample.Servers[2], sample.Servers[2]}},
		"bytes":        {CDN: strings.Repeat("x", 9000)},
		"malformed":    {Servers: []Server{{Role: Relay, Key: make([]byte, 31)}}},
	} {
		if _, err := (List{}).Revise(wanted); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("wanted %q, and got %v", why, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	l, _ := revise(f, List{}, sample)
	f.Add(l.Encode())
	f.Add([]byte{0, 2, 1, 0, 1, 'a', 0, 2, 1, 0, 1, 'b', 0})
	f.Add([]byte{0, 200, 1, 0, 1, 'a', 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		l, err := Decode(body)
		if err != nil {
			return
		}
		seen := map[mesh.Addr]bool{}
		for _, s := range l.Servers {
			if s.Address != "" && (!s.Slot.IsTracker() || seen[s.Slot]) {
				t.Fatalf("took the slot of %+v", s)
			}
			seen[s.Slot] = true
		}
		if again, err := Decode(l.Encode()); err != nil || !reflect.DeepEqual(again, l) {
			t.Fatalf("%+v came back as %+v, %v", l, again, err)
		}
		_, _ = l.Revise(l) // it may name a server twice, but must not panic
	})
}

func TestAnEntryWithALaterRoleIsLeftOutWhateverItHolds(t *testing.T) {
	today := List{Servers: []Server{{Slot: 2, Role: Member, Address: "https://a.tv"}}}.Encode()
	later := []byte{200, byte(Relay + 1), 1, 1, 'a', 1, 'b'}
	if got, err := Decode(append(today[:len(today):len(today)], later...)); err != nil || string(got.Encode()) != string(today) {
		t.Errorf("got %+v, %v", got, err)
	}
}
