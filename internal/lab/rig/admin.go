package rig

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Outcome returns the status and the body of a response. With no whole answer, they are 0 and the error.
func Outcome(response *http.Response, err error) (int, []byte) {
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, body
}

// Admin is an origin's admin port.
type Admin struct {
	Client     *http.Client
	URL, Token string
}

// Token returns the operator's, from a data folder. It is empty until an origin has made one.
func Token(data string) string {
	text, _ := os.ReadFile(filepath.Join(data, "admin.token"))
	return strings.TrimSpace(string(text))
}

// Ask makes a request as the operator, and returns its [Outcome].
func (a Admin) Ask(method, path, body string) (int, []byte) {
	r, err := http.NewRequest(method, a.URL+path, strings.NewReader(body))
	if err != nil {
		panic(err) // only of a malformed address
	}
	r.Header.Set("Authorization", "Bearer "+a.Token)
	return Outcome(a.Client.Do(r))
}

// Health is an answer of /healthz.
type Health struct {
	Status, Cause string
	Seq           int

	Code int    `json:"-"` // 0 is no answer
	Body []byte `json:"-"`
	Read bool   `json:"-"` // whether the body could be
}

func (h Health) Well() bool { return h.Code == http.StatusOK }

// Health asks with no token. A tracker and a relay answer too.
func (a Admin) Health() (h Health) {
	h.Code, h.Body = Outcome(a.Client.Get(a.URL + "/healthz"))
	h.Read = h.Code != 0 && json.Unmarshal(h.Body, &h) == nil
	return h
}

// Metrics has the value of each series, by its name after the program's, with its labels.
type Metrics map[string]float64

// Metrics returns none if they are not given.
func (a Admin) Metrics() Metrics {
	_, body := a.Ask(http.MethodGet, "/metrics", "")
	values := Metrics{}
	for _, m := range series.FindAllStringSubmatch(string(body), -1) {
		values[m[1]], _ = strconv.ParseFloat(m[2], 64)
	}
	return values
}

var series = regexp.MustCompile(`(?m)^layermesh_(.+) (\S+)$`)

// Sum adds up all the series of the metrics whose names match a pattern.
func (m Metrics) Sum(pattern string) (sum float64) {
	wanted := regexp.MustCompile(`^` + pattern + `(\{.*\})?$`)
	for name, value := range m {
		if wanted.MatchString(name) {
			sum += value
		}
	}
	return sum
}

// A Description is what a member says of its group.
type Description struct {
	Link, Status string
	Members      []describedMember
}

type describedMember struct {
	Self  bool
	State string
}

// Describe returns nothing if there is no answer that can be read.
func (a Admin) Describe() (d Description) {
	_, body := a.Ask(http.MethodGet, "/group", "")
	json.Unmarshal(body, &d)
	return d
}

// Leads reports whether the member says that it leads.
func (d Description) Leads() bool {
	return slices.Contains(d.Members, describedMember{true, "leading"})
}
