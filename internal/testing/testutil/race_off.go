//go:build !race

package testutil

// HasRaceDetector is set in a build with -race.
const HasRaceDetector = false
