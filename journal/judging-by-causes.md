# Judge the mesh by causes, on many seeds

**Decided:** two versions of the mesh are compared on saved scenarios, each on 12 to 24 seeds, by rank tests for each cause and each scenario.
A part of the same runs, against a saved baseline, takes the place of the simulations that had to pass or fail on chosen seeds. Only safety is still demanded of a single run.
