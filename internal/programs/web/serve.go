package web

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"
	"time"

	"layermesh/internal/network/httpd"
	"layermesh/internal/programs/explain"
)

// longestLoad is the slowest that the player may be expected to load. Beyond that,
// new visitors are asked to wait, so that those who have begun can finish.
const longestLoad = 15 * time.Second

// busyPage reloads itself, since a browser fetches nothing for a Refresh of an address with a fragment, as every link has.
// It waits a second longer than the header, which could otherwise cancel the reload.
const busyPage = `<!doctype html><html lang="en"><meta name="viewport" content="width=device-width"><title>Live broadcast</title>
<body style="background:#0b0f17;color:#e9eef7;font:18px system-ui;text-align:center;padding:30vh 1em">
Many people are arriving at once. %s
<script>setTimeout(() => location.reload(), (%d + 1) * 1000)</script>`

// inlined returns the page with its style and scripts in it, which saves two or three round trips.
// An export keeps them apart, since its host may have a policy that allows nothing inline.
func inlined(files site) file {
	text := func(plain string) string { return string(files[files.nameOf(plain)].plain) }
	page := strings.NewReplacer(
		`<script src="`+files.nameOf("hint.js")+`">`, "<script>"+text("hint.js"),
		`<script type="module" src="`+files.nameOf("page.js")+`"></script>`, "",
		`<script type="module" src="`+files.nameOf(firstVisit)+`"></script>`, "",
		`<link rel="modulepreload" href="`+files.nameOf(Script)+`">`, `<base href="built/">`, // where the script looks for its files
		"</body>", `<script type="module" async>`+text("page.js")+`</script><script type="module">`+text(Script)+"</script></body>",
		`<link rel="stylesheet" href="`+files.nameOf("page.css")+`">`, "<style>"+text("page.css")+"</style>",
	).Replace(text(index))
	return file{kind: files[index].kind, plain: []byte(page)}
}

type server struct {
	files    site
	peer     string // its name
	forecast func(r *http.Request, bytes int) time.Duration
}

// Handler serves the page. Behind an [httpd.Gate], it asks a crowd to wait.
func Handler() http.Handler {
	files, err := load()
	if err != nil {
		apology := fmt.Appendf(nil, "Sorry: %v.\nYou can still watch with: layermesh watch 'THE WHOLE LINK' -o - | ffplay -threads 2 -\n", err)
		files = site{index: {kind: "text/plain; charset=utf-8", plain: apology}}
	} else {
		files[index] = inlined(files)
	}
	for name, f := range files {
		files[name] = f.ready()
	}
	return &server{files, files.nameOf(peer), httpd.Forecast}
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Some chat programs escape a link's #, and the browser then asks for all of it.
	if _, fields, escaped := strings.Cut(r.RequestURI, "/%23key="); escaped {
		w.Header().Set("Location", "/#key="+fields)
		w.WriteHeader(http.StatusFound)
		return
	}
	// To a sandboxed frame, the page's own files are another site's.
	w.Header().Set("Access-Control-Allow-Origin", "*")
	name := cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), index)
	f, ok := s.files[name]
	if name == s.peer && r.Method == http.MethodGet && !f.isHeldBy(r) {
		httpd.NoteDownload(r)
	}
	var book func() time.Duration
	if name == index {
		book = httpd.Untold(r)
	}
	switch load := s.forecast(r, len(s.files[s.peer].plain)); {
	case !ok:
		http.NotFound(w, r)
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		http.Error(w, "use GET", http.StatusMethodNotAllowed)
	case book != nil:
		giveTurn(w, book())
	case name == index && load > longestLoad, path.Ext(name) == path.Ext(peer) && load > 2*longestLoad: // the second, for those who skip the page
		askToWait(w, longestLoad/3+rand.N(longestLoad), "This page will try again by itself.")
	case contentName.MatchString(name):
		f.serve(w, r, "max-age=31536000, immutable")
	default: // a returning viewer asks each time, but downloads it only if it has changed
		f.serve(w, r, "no-cache")
	}
}

// giveTurn has the page call again when the door will let it in, on a new connection.
func giveTurn(w http.ResponseWriter, wait time.Duration) {
	w.Header().Set("Connection", "close")
	askToWait(w, wait, explain.InLine(max(wait, time.Second)).Advice)
}

func askToWait(w http.ResponseWriter, wait time.Duration, advice string) {
	seconds := int(math.Ceil(wait.Seconds()))
	w.Header().Set("Refresh", fmt.Sprint(seconds))
	w.Header().Set("Content-Type", kinds[".html"])
	w.WriteHeader(http.StatusServiceUnavailable)
	fmt.Fprintf(w, busyPage, advice, seconds)
}

func (f file) isHeldBy(r *http.Request) bool {
	return strings.Contains(r.Header.Get("If-None-Match"), f.etag)
}

func (f file) serve(w http.ResponseWriter, r *http.Request, caching string) {
	header := w.Header()
	header.Set("Cache-Control", caching)
	header.Set("ETag", f.etag)
	header.Set("Vary", "Accept-Encoding")
	if f.isHeldBy(r) {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	body := f.plain
	if f.brotli != nil && httpd.Accepts(r, "br") {
		header.Set("Content-Encoding", "br")
		body = f.brotli
	} else if f.zipped != nil && httpd.Accepts(r, "gzip") {
		header.Set("Content-Encoding", "gzip")
		body = f.zipped
	}
	header.Set("Content-Type", f.kind)
	header.Set("Content-Length", fmt.Sprint(len(body)))
	if r.Method == http.MethodGet {
		w.Write(body) // a visitor who has gone needs no more
	}
}
