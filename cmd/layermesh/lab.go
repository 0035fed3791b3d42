package main

import (
	"fmt"
	"runtime/pprof"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/video/output"
)

// labFlags are what sim and swarm have in common.
type labFlags struct {
	Scenario string `arg:"" help:"A scenario file, or the name of a built-in one."`
	scenario.Overrides
	// Scheduler runs a published design in place of ours, for comparison. They are off because the best of them trailed by 0.025 of
	// efficiency on cup-final and 0.10 on herd, though it led by 0.01 on base-only. +tide closes 35 to 70% of the gap on herd, and +even
	// collapses the mesh. Turn one on only to repeat that. See journal/published-schedulers.md.
	Scheduler string `default:"default" enum:"default,rarest,prime,flow,rarest+tide,prime+tide,flow+tide,rarest+even,prime+even,flow+even" help:"How peers choose what to request: default, or the published rarest, prime or flow. Add +tide to one of those for the default's choice of layers, or +even for as many children whatever the upload."`
	// CPUProfile shows where a run's time goes. It is off because profiling takes some of it. Turn it on when a
	// run is slow. journal/simulator.md and journal/swarm.md have what it found.
	CPUProfile string `name:"cpuprofile" placeholder:"FILE" help:"Write a CPU profile here. Each host of a swarm adds its rank to the name."`
}

// profile starts the CPU profile, if one was asked for.
func (f *labFlags) profile(suffix string) (stop func(), err error) {
	if f.CPUProfile == "" {
		return func() {}, nil
	}
	file, err := output.Create(f.CPUProfile + suffix)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another file with --cpuprofile", err)
	}
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}, pprof.StartCPUProfile(file)
}
