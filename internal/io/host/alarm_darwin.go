package host

func newKernelAlarm() (Alarm, bool) { return nil, false }
