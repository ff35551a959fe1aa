package uplift

// Two dimensions, by value: these run for every record and must not allocate.
type (
	vector [2]float64
	matrix [2][2]float64
)

func (v vector) plus(w vector) vector   { return vector{v[0] + w[0], v[1] + w[1]} }
func (v vector) times(k float64) vector { return vector{v[0] * k, v[1] * k} }
func (v vector) dot(w vector) float64   { return v[0]*w[0] + v[1]*w[1] }
func (v vector) outer(w vector) matrix  { return matrix{w.times(v[0]), w.times(v[1])} }

func diagonal(a, b float64) matrix { return matrix{{a, 0}, {0, b}} }

func (m matrix) plus(n matrix) matrix {
	return matrix{vector(m[0]).plus(n[0]), vector(m[1]).plus(n[1])}
}
func (m matrix) times(k float64) matrix { return matrix{vector(m[0]).times(k), vector(m[1]).times(k)} }
func (m matrix) apply(v vector) vector  { return vector{v.dot(m[0]), v.dot(m[1])} }
func (m matrix) determinant() float64   { return m[0][0]*m[1][1] - m[0][1]*m[1][0] }

func (m matrix) mul(n matrix) matrix {
	columns := matrix{{n[0][0], n[1][0]}, {n[0][1], n[1][1]}}
	return matrix{columns.apply(m[0]), columns.apply(m[1])}
}

func (m matrix) inverse() matrix {
	return matrix{{m[1][1], -m[0][1]}, {-m[1][0], m[0][0]}}.times(1 / m.determinant())
}
