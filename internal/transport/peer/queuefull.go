package peer

import "harborline.example/tidewater/internal/object"

// ErrQueueFull is this box's own refusal to send a message.
var ErrQueueFull = object.Refuse(object.NotNow, "too much is already waiting to go to that box")
