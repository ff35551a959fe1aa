package proxy

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// These are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg of sock_diag(7).
type (
	diagID struct {
		Port, _  [2]byte
		Local, _ [16]byte
		_        uint32
		Cookie   uint64
	}
	diagRequest struct {
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     diagID
	}
	diagAnswer struct {
		Family, State, _, _ uint8
		ID                  diagID
		_                   [4]uint32
		Inode               uint32
	}
)

// socketsOnPort has the kernel pick them out. /proc/net/tcp would not do: it is read a page at a time,
// and repeats or skips sockets while others come and go.
func socketsOnPort(port uint16) (found []socket, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	request := diagRequest{Protocol: unix.IPPROTO_TCP, States: 1<<unix.BPF_TCP_LISTEN | 1<<unix.BPF_TCP_CLOSE_WAIT}
	binary.BigEndian.PutUint16(request.ID.Port[:], port)
	for _, request.Family = range []uint8{unix.AF_INET, unix.AF_INET6} {
		answers, err := diagnose(fd, request)
		if err != nil {
			return nil, err
		}
		for _, a := range answers {
			local := netip.AddrFrom16(a.ID.Local).Unmap()
			if a.Family == unix.AF_INET {
				local = netip.AddrFrom4([4]byte(a.ID.Local[:4]))
			}
			found = append(found, socket{local, a.State == unix.BPF_TCP_LISTEN, a.Inode, a.ID.Cookie})
		}
	}
	return found, nil
}

func diagnose(fd int, request diagRequest) (answers []diagAnswer, err error) {
	header := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	out, _ := binary.Append(nil, binary.NativeEndian, header)
	out, _ = binary.Append(out, binary.NativeEndian, request)
	if _, err := unix.Write(fd, out); err != nil {
		return nil, err
	}
	for in := make([]byte, 32<<10); ; {
		n, err := unix.Read(fd, in)
		if err != nil {
			return nil, err
		}
		messages, err := syscall.ParseNetlinkMessage(in[:n])
		if err != nil {
			return nil, err
		}
		for _, m := range messages {
			if m.Header.Type != unix.SOCK_DIAG_BY_FAMILY { // The end, or an error. Each begins with a code.
				if code := int32(binary.NativeEndian.Uint32(m.Data)); code < 0 {
					return nil, unix.Errno(-code)
				}
				return answers, nil
			}
			var a diagAnswer
			if _, err := binary.Decode(m.Data, binary.NativeEndian, &a); err != nil {
				return nil, err
			}
			answers = append(answers, a)
		}
	}
}

// acknowledgeAtOnce keeps a backend that writes an answer in two parts from waiting 40 ms between them, as it would on a used connection.
func acknowledgeAtOnce(c net.Conn) {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 1) })
	}
}
