// Package story has only tests. They play whole stories of payers, payees and
// thieves on virtual time, with the real device, client and ledger, and hold each
// step against a naive model.
//
// model_test.go, audit_test.go and phone_test.go are the model, and import nothing of
// Tallyline's. steps_test.go, commands_test.go and signal_test.go are what can happen, world_test.go is
// where it happens, and story_test.go draws a story from a seed and shrinks it if it fails.
//
// village_test.go, carrier_test.go and books_test.go are one longer story, of a village that has only a carrier. It also counts refusals.
//
// No promise here may depend on how large a grant is, or on which calls a client makes.
package story
