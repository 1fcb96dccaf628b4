;; Answers /KEY with the object /objects/KEY, and says which version it read.
;; Rebuild with: wat2wasm courier.wat
(module
  (import "wasi_snapshot_preview1" "environ_get" (func $environ (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_filestat_get" (func $stat (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))

  ;; 0: an iovec.  8: a count.  12: a descriptor.  16: a filestat.  128: text.
  ;; 1024: pointers to the environment.  4096: the environment.  The second page: the object's bytes.
  (memory (export "memory") 2)
  (data (i32.const 128) "Object-Version: 00000000000000000000\n\n")
  (data (i32.const 192) "Status: 404\n\n")
  (data (i32.const 224) "PATH_INFO=/")

  (func $send (param $at i32) (param $length i32)
    (i32.store (i32.const 0) (local.get $at))
    (i32.store (i32.const 4) (local.get $length))
    (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8))))

  (func (export "_start")
    (local $variable i32) (local $key i32) (local $end i32) (local $digit i32) (local $version i64)

    (drop (call $environ (i32.const 1024) (i32.const 4096)))
    (loop $next
      (local.set $key (i32.load offset=1024 (local.get $variable)))
      (local.set $variable (i32.add (local.get $variable) (i32.const 4)))
      (br_if $next (i64.ne (i64.load (local.get $key)) (i64.load (i32.const 224)))))
    (local.set $end (local.tee $key (i32.add (local.get $key) (i32.const 11))))
    (loop $next
      (br_if $next (i32.load8_u (local.tee $end (i32.add (local.get $end) (i32.const 1))))))

    ;; Descriptor 3 is /objects, and right 2 is reading.
    (if (call $open (i32.const 3) (i32.const 0) (local.get $key) (i32.sub (local.get $end) (local.get $key))
          (i32.const 0) (i64.const 2) (i64.const 0) (i32.const 0) (i32.const 12))
      (then (return (call $send (i32.const 192) (i32.const 13)))))

    ;; An object's inode number is its version.
    (drop (call $stat (i32.load (i32.const 12)) (i32.const 16)))
    (local.set $version (i64.load (i32.const 24)))
    (local.set $digit (i32.const 163))
    (loop $next
      (i64.store8 (local.get $digit) (i64.add (i64.const 48) (i64.rem_u (local.get $version) (i64.const 10))))
      (local.set $digit (i32.sub (local.get $digit) (i32.const 1)))
      (br_if $next (i64.ne (local.tee $version (i64.div_u (local.get $version) (i64.const 10))) (i64.const 0))))
    (call $send (i32.const 128) (i32.const 38))

    (loop $next
      (i32.store (i32.const 0) (i32.const 65536))
      (i32.store (i32.const 4) (i32.const 65536))
      (if (call $read (i32.load (i32.const 12)) (i32.const 0) (i32.const 1) (i32.const 8)) (then unreachable))
      (if (i32.load (i32.const 8))
        (then (call $send (i32.const 65536) (i32.load (i32.const 8))) (br $next))))))
