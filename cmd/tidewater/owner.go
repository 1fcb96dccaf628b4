package main

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// becomeOwnerOf turns root into the user who owns a box's directory. Otherwise one command under sudo would
// leave files there that the box can't open. It does nothing for any other user, or if there is no such directory.
func becomeOwnerOf(dir string) error {
	var stat syscall.Stat_t
	if os.Geteuid() != 0 || syscall.Stat(dir, &stat) != nil || stat.Uid == 0 {
		return nil
	}
	uid := int(stat.Uid)
	gid := int(stat.Gid)
	if err := errors.Join(syscall.Setgroups(groupsOf(uid)), syscall.Setgid(gid), syscall.Setuid(uid)); err != nil {
		return fmt.Errorf("%s belongs to user %d, so run this as that user: %w", dir, uid, err)
	}
	return nil
}

// groupsOf finds none for a user who has no name, as those that systemd makes up do not.
func groupsOf(uid int) (groups []int) {
	u, err := user.LookupId(strconv.Itoa(uid))
	if err != nil {
		return nil
	}
	ids, _ := u.GroupIds()
	for _, id := range ids {
		if gid, err := strconv.Atoi(id); err == nil {
			groups = append(groups, gid)
		}
	}
	return groups
}
