// Package trashmodel has a seeded test of the trash and the kept copies. The ledger, custody and
// publishing are the production code, on a simulated network, disk and clock. A seed draws uploads,
// deploys, aborts, undos, rules, restarts and full disks, and after each a model judges the disks.
//
//	go test ./lab/trashmodel -args -seeds 200 -first 1000
package trashmodel
