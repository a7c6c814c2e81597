// Package e2e tests the built commands from outside, as a member, a steward or
// a script meets them: real processes, real sockets and real disks.
package e2e
