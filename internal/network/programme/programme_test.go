package programme

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
)

const noon = 1_800_000_000 * time.Second

// channel is a programme, and the broadcast that it is of.
type channel struct {
	*testing.T
	Programme
	Air
}

func newChannel(t *testing.T) *channel { return &channel{T: t, Air: Air{Now: noon}} }

func (c *channel) obey(orders ...Order) *channel {
	c.Helper()
	for _, o := range orders {
		var err error
		if c.Programme, err = c.Obey(o, c.Air); err != nil {
			c.Fatalf("%+v: %v", o, err)
		} else if m, _ := c.Open(); m.Closing {
			c.Programme = c.Close(0)
		}
	}
	return c
}

func (c *channel) feed(seconds int) *channel {
	for range seconds {
		c.Now, c.Last = c.Now+time.Second, c.Last+1
		c.Until = c.Now + 9*time.Second
		c.Programme = c.Fed(c.Air, 0)
	}
	return c
}

func (c *channel) want(want string) *channel {
	c.Helper()
	if got := summary(c.Programme); got != want {
		c.Fatalf("got %q, want %q", got, want)
	}
	return c
}

func summary(p Programme) string {
	var all []string
	for _, m := range p.Matches {
		all = append(all, fmt.Sprintf("%d %s %s %d-%d", m.ID, m.Title, m.State, m.First, m.Public().Last))
	}
	return strings.Join(all, ", ")
}

func at(title string, after time.Duration) Order {
	return Order{Action: Schedule, Title: title, Planned: noon + after}
}

var start, end = Order{Action: Start}, Order{Action: End}

func TestMatchesStartInOrderOfTimeAndDivideTheSegments(t *testing.T) {
	c := newChannel(t).obey(at("late", 2*time.Hour), at(" early ", time.Hour), at("never", time.Minute), Order{Action: Cancel, Match: 3})
	if c.want("2 early scheduled 0-0, 1 late scheduled 0-0").OnAir() {
		t.Error("it is on air before a match has started")
	}
	c.obey(start).feed(5).want("2 early live 1-0, 1 late scheduled 0-0")
	c.obey(end, Order{Action: Start, Title: "empty"}, end, Order{Action: Start, Title: "late"}).feed(2).obey(end, Order{Action: Change, Match: 2, Title: "first"})
	c.want("2 first ended 1-5, 4 empty ended 0-0, 1 late ended 6-7")
}

func TestSchedulingTakesNothingOffAir(t *testing.T) {
	c := newChannel(t).feed(5).obey(at("final", time.Hour)).want("1  live 1-0, 2 final scheduled 0-0")
	c.feed(2).obey(start).feed(1).want("1  ended 1-7, 2 final live 8-0")

	c = newChannel(t).feed(5)
	c.Now += time.Minute
	c.obey(at("final", time.Hour)).want("1  ended 1-5, 2 final scheduled 0-0")
	newChannel(t).feed(5).obey(end).want("1  ended 1-5")
}

func TestAnOrderThatIsRefusedSaysWhyAndChangesNothing(t *testing.T) {
	c := newChannel(t).obey(at("a", 0), at("b", 0), at("c", 0), start, end, start)
	before := summary(c.Programme)
	for o, want := range map[Order]string{
		{}:                              "not an action",
		at("", 0):                       "give its title",
		at(strings.Repeat("é", 121), 0): "121 characters",
		at("a\nb", 0):                   "one line",
		at("\x1b[2J", 0):                "control",
		at("K\xf6ln", 0):                "UTF-8",
		at("x", -2*time.Hour):           "has passed",
		at("x", 3*365*24*time.Hour):     "two years",
		start:                           "match 2 is live",
		{Action: Start, Match: 1}:       "already ended",
		{Action: Cancel, Match: 2}:      "already started",
		{Action: Change, Match: 2, Planned: noon}: "already started",
		{Action: End, Match: 1}:                   "already ended",
		{Action: End, Match: 3}:                   "only a match that is live",
		{Action: End, Match: 9}:                   "no match 9",
	} {
		if got, err := c.Obey(o, c.Air); err == nil || !strings.Contains(err.Error(), want) || summary(got) != before || summary(c.Programme) != before {
			t.Errorf("%+v gave %v, and %s", o, err, summary(got))
		}
	}
}

func TestViewersAreShownAMatchUntilItsLastPicture(t *testing.T) {
	c := newChannel(t).obey(at("a", 0), at("b", time.Hour), start).feed(60).obey(end)
	for after, want := range map[time.Duration]string{8 * time.Second: "a live", 9 * time.Second: "a ended", 11 * time.Minute: "b scheduled"} {
		if on := c.Bill().Showing(c.Now+after, false); on.Title+" "+on.State.String() != want || on.Next.Title != "b" {
			t.Errorf("%v after the end, viewers are shown %+v", after, on)
		}
	}
	if on := c.obey(start).Bill().Showing(c.Now, false); on.Title != "a" {
		t.Errorf("with the first still on their screens, viewers are shown %+v", on)
	}
}

func TestAFalseStartDoesNotHideTheMatchThatIsStillOnScreen(t *testing.T) {
	c := newChannel(t).obey(at("a", 0), at("wrong", time.Hour), at("right", 2*time.Hour), start).feed(60).obey(end, start).feed(2).obey(end, start)
	for after, want := range map[time.Duration]string{0: "a", 8 * time.Second: "wrong", 10 * time.Second: "right"} {
		if on := c.Bill().Showing(c.Now+after, false); on.Title != want || on.State != Live {
			t.Errorf("after %v, viewers are shown %+v", after, on)
		}
	}
}

func TestTheLongestSeasonFitsItsBulletin(t *testing.T) {
	c, longest := newChannel(t), strings.Repeat("🏆", MaxTitle)
	for range MaxEnded + 20 {
		c.obey(at(longest, 0), start, end)
	}
	c.obey(at(longest, 0), start)
	for range MaxScheduled {
		c.obey(at(longest, time.Hour))
	}
	if _, err := c.Obey(at("more", 0), c.Air); err == nil || len(c.Matches) != MaxEnded+1+MaxScheduled || c.Matches[0].ID != 21 {
		t.Errorf("it has %d matches from number %d, and another draws %v", len(c.Matches), c.Matches[0].ID, err)
	}
	body, told := c.Bill().Encode(), Programme{Count: c.Count}
	for _, m := range c.Bill().Matches {
		m = m.Public()
		told.Matches = append(told.Matches, Match{ID: m.ID, Title: m.Title, State: m.State, Planned: m.Planned, Start: m.Start, End: m.End, First: m.First, Last: m.Last})
	}
	if got, err := Decode(body); err != nil || len(got.Matches) != 3 || !reflect.DeepEqual(got, told) || len(body) > stream.MaxBulletinLen {
		t.Errorf("%d bytes are read as %+v, %v", len(body), got, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Programme{Count: 2, Matches: []Match{{ID: 1, Title: "a", State: Ended, Start: noon, End: noon, First: 1, Last: 9}, {ID: 2, Title: "b", State: Scheduled, Planned: noon}}}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		p, err := Decode(body)
		if err != nil {
			return
		}
		if again, err := Decode(p.Encode()); err != nil || !reflect.DeepEqual(again, p) || !isLine(p.Showing(noon, false).Title) {
			t.Errorf("%+v is read back as %+v, %v", p, again, err)
		}
	})
}

func TestWhatALaterVersionAddsAfterTheMatchesIsPassedOver(t *testing.T) {
	today := Programme{Count: 1, Matches: []Match{{ID: 1, Title: "Final", State: Live}}}.Encode()
	if got, err := Decode(append(today[:len(today):len(today)], 0, 1, 2, 3)); err != nil || string(got.Encode()) != string(today) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAMatchThatALeaderOfRelease04LeftClosingTakesNoneOfTheNextOnesVideo(t *testing.T) {
	c := newChannel(t).obey(Order{Action: Start, Title: "one"}).feed(2)
	c.Programme, _ = c.Obey(Order{Action: End}, c.Air)
	c.Abrupt = true
	c.Programme, _ = c.Obey(Order{Action: Start, Title: "two"}, c.Air)
	if first, _ := c.feed(2).want("1 one ended 1-2, 2 two live 3-0").Find(1); first.Sealed() {
		t.Errorf("%+v is sealed", first)
	}
}

// Known issue tail-from-04 (origin): A member of 0.4 can give one match's last video to the next.
func TestATailThatAMemberOf04MetAfterTheNextStartStaysWithItsMatch(t *testing.T) {
	if known.Bug(t, "tail-from-04", `the second match begins with`) {
		return
	}
	c := newChannel(t).obey(Order{Action: Start, Title: "One"}).feed(5)
	c.Abrupt = true
	c.obey(Order{Action: End}, Order{Action: Start, Title: "Two"})
	c.Abrupt, c.Reached = false, c.Now-time.Second
	if two, _ := c.feed(1).Live(); two.First != 0 {
		t.Errorf("the second match begins with %d, which was made before it", two.First)
	}
}
