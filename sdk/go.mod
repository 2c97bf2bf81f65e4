// This keeps Go's tools out of the packages below, and of the Go files among their dependencies.
module github.com/lanternway/lethe/sdk
