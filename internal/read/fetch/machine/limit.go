package machine

// LimitSpeed takes the uplink to carry no more than so many bytes a second, unless that is zero. Call it before each Flush.
// Measurements can't find such a limit on a line that lets bursts through, or of which the boxes may have only a share.
func (m *Machine) LimitSpeed(bytesPerSecond float64) {
	if bytesPerSecond > 0 {
		m.uplink.speed = min(m.uplink.speed, bytesPerSecond)
	}
}
