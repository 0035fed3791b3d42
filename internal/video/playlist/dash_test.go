package playlist

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

func manifestOf(kind string, periods ...string) string {
	return `<MPD type="` + kind + `" mediaPresentationDuration="PT0H0M5.5S">` + strings.Join(periods, "") + `</MPD>`
}

func periodOf(start int, segments string) string {
	return fmt.Sprintf(`<Period start="PT%dS"><AdaptationSet mimeType="video/mp4">%s
		<Representation id="low" bandwidth="1"/><Representation id="v" bandwidth="9"/></AdaptationSet></Period>`, start, segments)
}

func timelineOf(name, series string) string {
	return `<SegmentTemplate timescale="10" media="` + name + `"><SegmentTimeline>` + series + `</SegmentTimeline></SegmentTemplate>`
}

func TestEachSegmentOfDASHComesOnceAndInOrder(t *testing.T) {
	timed := func(kind, series string) string { return manifestOf(kind, periodOf(0, timelineOf("$Time$", series))) }
	match, advert := periodOf(0, timelineOf("m$Number$", `<S d="10" r="1"/>`)), periodOf(2, timelineOf("a$Number$", `<S d="20" r="1"/>`))
	sliding := func(kind, a, b string) string {
		return manifestOf(kind, periodOf(0, `<SegmentList duration="1"><SegmentURL media="`+a+`"/><SegmentURL media="`+b+`"/></SegmentList>`))
	}
	for want, lists := range map[string][]string{
		"s1 s2 s3 s4":          {sliding("dynamic", "s1", "s2"), sliding("dynamic", "s2", "s3"), sliding("static", "s3", "s4")},
		"e1 e2":                {`<?xml version="1.0" encoding="ISO-8859-1"?><!--` + "\xe9-->" + sliding("static", "e1", "e2")},
		"50 60 70 85 95":       {timed("dynamic", `<S t="50" d="10" r="1"/>`), timed("dynamic", `<S t="60" d="10"/><S d="15"/>`), timed("dynamic", `<S t="40" d="10" r="1"/>`), timed("static", `<S t="85" d="10" r="1"/>`)},
		"0 10 | 90 100":        {timed("dynamic", `<S d="10" r="1"/>`), timed("dynamic", `<S t="90" d="10"/>`), timed("static", `<S t="90" d="10" r="1"/>`)},
		"m1 m2 | a1 a2":        {manifestOf("dynamic", match), manifestOf("dynamic", match, advert), manifestOf("static", advert)},
		"Hv-007 Hv-008 Hv-009": {manifestOf("static", periodOf(0, `<SegmentTemplate duration="2" startNumber="7" initialization="H" media="$RepresentationID$-$Number%03d$"/>`))},
		"d/a bc":               {manifestOf("static", periodOf(0, `<BaseURL>d/</BaseURL><SegmentList duration="1"><SegmentURL media="a"/><SegmentURL media="abcd" mediaRange="3-4"/></SegmentList>`))},
	} {
		inBubble(t, want, func(t *testing.T) {
			f := follow(nil, lists...)
			f.route.part = dashPictures
			if got := rest(t, f); got != want {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestALongFilmBeginsAtItsStartThoughOnlyItsPeriodHasALength(t *testing.T) {
	f := follow(nil, `<MPD>`+strings.Replace(periodOf(0, `<SegmentTemplate duration="1" media="$Number$"/>`), "start=", `duration="PT3H" start=`, 1)+`</MPD>`)
	f.route.part = dashPictures
	if s, err := f.Next(t.Context()); string(s.Data) != "1" {
		t.Errorf("it begins with %q (%v)", s.Data, err)
	}
}

func FuzzParseDASH(f *testing.F) {
	f.Add(manifestOf("dynamic", periodOf(0, timelineOf("file:///$Time$", `<S d="10" r="-1"/><S t="90" d="5" r="3"/>`))))
	f.Add(manifestOf("static", periodOf(1, `<BaseURL>file:///a</BaseURL><SegmentList duration="1"><SegmentURL mediaRange="3-4"/></SegmentList>`)))
	f.Fuzz(func(t *testing.T, text string) {
		address := &url.URL{Scheme: "http", Host: "example.org"}
		l, _ := parseDASH([]byte(text), route{part: dashPictures}, provenance{address: address})
		l.number(l)
		for _, e := range l.entries {
			if strings.HasPrefix(e.data.address, "file:") || e.data.start < 0 || e.data.length < 0 || len(l.entries) > longestFilm || len(l.entries) > mostRemembered && !l.ended {
				t.Fatalf("got %+v", e)
			}
		}
	})
}

func TestLiveDASHWithAShortFirstSegmentIsJoined(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		f := followAt("http://packager/a.mpd", served(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/a.mpd" {
				fmt.Fprint(w, r.URL.Path)
				return
			}
			fmt.Fprintf(w, `<MPD type="dynamic" availabilityStartTime="1970-01-01T00:00:00Z"><Period><AdaptationSet contentType="video">
				<SegmentTemplate media="$Time$"><SegmentTimeline><S t="%d" d="1"/><S d="2" r="%d"/></SegmentTimeline></SegmentTemplate>
				<Representation/></AdaptationSet></Period></MPD>`, began.Unix()-7, 2+time.Since(began)/(2*time.Second))
		}))
		f.route.part = dashPictures
		ctx, stop := context.WithTimeout(t.Context(), 4*time.Second)
		defer stop()
		if _, err := f.Next(ctx); err != nil {
			t.Error(err)
		}
	})
}

func TestTheTracksThatAreOfferedAreTheProgrammesAndNotAnAdverts(t *testing.T) {
	for _, advert := range []string{"und", "en", "en en de"} {
		period := func(start int, languages string) string {
			text := periodOf(start, `<SegmentTemplate media="$Number$" duration="1"/>`)
			for _, language := range strings.Fields(languages) {
				text = strings.Replace(text, "</Period>", `<AdaptationSet contentType="audio" lang="`+language+`"><Representation/></AdaptationSet></Period>`, 1)
			}
			return text
		}
		address, _ := Address("http://packager/a.mpd")
		o, _ := parseDASHOffer([]byte(manifestOf("static", period(0, advert), period(1, "es ca"))), address, address)
		if sound := o.variants[0].Sound; len(sound) != 2 || sound[0].Language != "es" {
			t.Errorf("after an advert in %s, it offers %v", advert, sound)
		}
	}
}
