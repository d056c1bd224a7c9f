package share

var Deal = deal
