// Package e2e holds no code, only tests of the built program, on the rig: real processes, real WebRTC, and real kills.
// Targets of make run those with a build tag. With netns they put viewers in homes of their own, or bring a crowd;
// with failover they fail a group under real video; with future they upgrade one.
package e2e
