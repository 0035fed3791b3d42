.PHONY: bench-archive
bench-archive: video-tools ## Time an export and a summary of two hours and of twenty, and decode the export (13 GB of disk; 20 minutes)
	go test -run '^$$' -bench Summary ./internal/programs/summary
	go test -run '^$$' -bench Export -benchtime 1x -timeout 0 ./internal/programs/export
