package share

var Deal = deal

func (d *Draft) Salt() []byte { return d.salt[:] }
