package transport

func settle(*Server) {}
