//go:build linux

// Suite runs the tests of `make test`. It builds each test binary once, and runs each test in a process of its own,
// the longest first: pure computation, then drivers, then browsers, each with the cores that it needs.
//
// Run it from the root of the repository, after `make build`.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"runtime"
	"slices"
	"time"
)

const everything = "./..."

var (
	packages  = flag.String("packages", everything, "the packages to test")
	only      = flag.String("run", "", "run only the tests whose `PACKAGE BUILD NAME` matches this regular expression")
	count     = flag.Int("count", 1, "run each test this many times")
	newFFmpeg = flag.String("ffmpeg", "", "a second ffmpeg, with which the encoder's tests run as well")
	lint      = flag.Bool("lint", false, "run `make lint` beside the tests")
	record    = flag.Bool("record", false, "write what each test cost to "+costsFile)
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	failed, err := run()
	if err != nil {
		log.Fatal(err)
	}
	if failed > 0 {
		os.Exit(1)
	}
}

func run() (failed int, err error) {
	began := time.Now()
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return 0, err
	}
	costs, err := readCosts()
	if err != nil {
		return 0, err
	}
	dir, err := os.MkdirTemp("", "layermesh-suite-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	jobs, err := buildTests(dir, wanted)
	if err != nil {
		return 0, err
	}
	if *lint {
		jobs = append(jobs, job{name: "make lint", kind: computation, command: []string{"make", "--no-print-directory", "lint"}})
	}
	for i := range jobs {
		jobs[i].cost = costs.of(jobs[i].name)
	}
	jobs = slices.Repeat(jobs, *count)
	cores := runtime.GOMAXPROCS(0) // which keeps to a container's quota
	fmt.Printf("built in %.0f s; running %d tests on %d cores\n", time.Since(began).Seconds(), len(jobs), cores)

	results := runAll(jobs, float64(cores), execute)
	if *only == "" && *packages == everything {
		clear(costs) // so that a record forgets the tests that have gone
	}
	if *record {
		err = costs.write(results)
	}
	return report(os.Stdout, results), err
}
