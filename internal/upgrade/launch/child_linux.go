package launch

import "syscall"

// endsWithParent also keeps a terminal's interrupt from the child, which gets its parent's SIGTERM. A second signal would end it at once.
func endsWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
