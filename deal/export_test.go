package deal

func (j *BatchJudge) IsForger(author string) bool { return j.isForger(author) }
