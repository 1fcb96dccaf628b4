package links

// Controls are what any kind of links offers to whoever runs a network on them. Fabric says what each does.
type Controls interface {
	Cut(sites []string) error
	Heal() error
	SetCable(box string, cable Cable) error
	SetCapped(capped bool) error
	Counts() Counts
	Lateness() Lateness
	Err() error
	PIDs() []int
	Close() error
}
