//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// build is one way to compile a package's tests.
type build struct {
	name  string
	flags []string
	tags  []string // that the flags set
}

var (
	plain   = &build{"plain", nil, nil}
	race    = &build{"race", []string{"-race"}, []string{"race"}}
	browser = &build{"browser", []string{"-tags=browser"}, []string{"browser"}}
)

// rule says how some packages are tested.
type rule struct {
	folders *regexp.Regexp
	kind    kind
	builds  []*build
}

// rules gives each package the first that matches it.
var rules = []rule{
	// These have no goroutines, so the race detector has nothing to find.
	{internal("core/.*|ledger|ledger/upgrade|lab/(footprint|hostile|published|tidy)"), computation, []*build{plain}},
	// Their longest tests are left out of the build with the race detector, or skip themselves in it.
	{internal("lab/(explore|sim)"), computation, []*build{plain, race}},
	// They run many simulations at once, which the race detector has seen in their own package.
	{internal("lab/(causes|plan)"), computation, []*build{plain}},
	{internal("lab/(emulate|score|times)"), computation, []*build{race}},
	{internal("programs/web/e2e"), browsers, []*build{browser}},
	// Its tests of a failure rate run only without the race detector.
	{internal("programs/relay"), drivers, []*build{plain, race}},
	{regexp.MustCompile(""), drivers, []*build{race}},
}

// encoders are the packages whose tests run with a second ffmpeg too.
var encoders = internal("video/(encode|feed)")

func internal(folders string) *regexp.Regexp {
	return regexp.MustCompile("^internal/(" + folders + ")$")
}

func ruleFor(folder string) rule {
	return rules[slices.IndexFunc(rules, func(r rule) bool { return r.folders.MatchString(folder) })]
}

// binary is the tests of one package in one build.
type binary struct {
	folder, label string
	build         *build
	env           []string
}

// binaries returns all that there are to run.
func binaries() (all []binary, err error) {
	out, err := output("", "go", "list", "-tags=browser", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", *packages)
	for _, path := range strings.Fields(out) {
		folder := strings.TrimPrefix(path, "layermesh/")
		for _, b := range ruleFor(folder).builds {
			all = append(all, binary{folder, b.name, b, nil})
		}
		if *newFFmpeg != "" && encoders.MatchString(folder) {
			all = append(all, binary{folder, "new-ffmpeg", plain, []string{"TEST_FFMPEG=" + *newFFmpeg}})
		}
	}
	return all, err
}

// buildTests compiles the binaries into a folder, and returns a job for each wanted test.
func buildTests(dir string, wanted *regexp.Regexp) (jobs []job, err error) {
	all, err := binaries()
	if err != nil {
		return nil, err
	}
	if err := compileImports(all); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var links errgroup.Group
	links.SetLimit(runtime.GOMAXPROCS(0))
	for i, b := range all {
		links.Go(func() error {
			found, err := b.jobs(filepath.Join(dir, fmt.Sprint(i), filepath.Base(b.folder)+".test"))
			mu.Lock()
			defer mu.Unlock()
			jobs = append(jobs, found...)
			return err
		})
	}
	if err := links.Wait(); err != nil {
		return nil, err
	}
	jobs = slices.DeleteFunc(jobs, func(j job) bool { return !wanted.MatchString(j.name) })
	if len(jobs) == 0 {
		return nil, errors.New("no test matches")
	}
	return jobs, nil
}

// compileImports fills the build cache, or each of the links that follow would compile the same packages for itself.
func compileImports(all []binary) error {
	folders := map[*build][]string{}
	for _, b := range all {
		folders[b.build] = append(folders[b.build], "./"+b.folder)
	}
	var compiles errgroup.Group
	for b, folders := range folders {
		compiles.Go(func() error {
			_, err := output("", slices.Concat([]string{"go", "list", "-export", "-deps", "-test"}, b.flags, folders)...)
			return err
		})
	}
	return compiles.Wait()
}

// jobs links the binary, and asks it what tests it has.
func (b binary) jobs(file string) (jobs []job, err error) {
	if _, err := output(b.folder, slices.Concat([]string{"go", "test", "-c", "-vet=off", "-o", file}, b.build.flags)...); err != nil {
		return nil, err
	}
	names, err := output(b.folder, "env", raceOptions, file, "-test.list=^(Test|Example|Fuzz)")
	for _, test := range strings.Fields(names) {
		jobs = append(jobs, job{
			name: strings.Join([]string{strings.TrimPrefix(b.folder, "internal/"), b.label, test}, " "),
			test: test, kind: ruleFor(b.folder).kind, folder: b.folder, env: b.env,
			command: []string{file, "-test.v", "-test.paniconexit0", "-test.timeout=30m", "-test.run=^" + test + "$"},
		})
	}
	return jobs, err
}

// output returns what a command prints in a folder.
func output(folder string, command ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.Stderr = folder, &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %s %s: %w\n%s", cmp.Or(folder, "."), command[0], command[1], err, &complaints)
	}
	return string(out), nil
}
