package uplift

// Three dimensions, by value: these run for every record and must not allocate.
type (
	vector [3]float64
	matrix [3]vector
)

func (v vector) plus(w vector) vector   { return vector{v[0] + w[0], v[1] + w[1], v[2] + w[2]} }
func (v vector) times(k float64) vector { return vector{v[0] * k, v[1] * k, v[2] * k} }
func (v vector) dot(w vector) float64   { return v[0]*w[0] + v[1]*w[1] + v[2]*w[2] }
func (v vector) outer(w vector) matrix  { return matrix{w.times(v[0]), w.times(v[1]), w.times(v[2])} }

func (v vector) cross(w vector) vector {
	return vector{v[1]*w[2] - v[2]*w[1], v[2]*w[0] - v[0]*w[2], v[0]*w[1] - v[1]*w[0]}
}

func diagonal(a, b, c float64) matrix { return matrix{{a, 0, 0}, {0, b, 0}, {0, 0, c}} }

func (m matrix) plus(n matrix) matrix {
	return matrix{m[0].plus(n[0]), m[1].plus(n[1]), m[2].plus(n[2])}
}
func (m matrix) times(k float64) matrix { return matrix{m[0].times(k), m[1].times(k), m[2].times(k)} }
func (m matrix) apply(v vector) vector  { return vector{v.dot(m[0]), v.dot(m[1]), v.dot(m[2])} }
func (m matrix) determinant() float64   { return m[0].dot(m[1].cross(m[2])) }

// addSquare adds k v vᵀ in place.
func (m *matrix) addSquare(k float64, v *vector) {
	for i := range m {
		scale, row := k*v[i], &m[i]
		row[0] += scale * v[0]
		row[1] += scale * v[1]
		row[2] += scale * v[2]
	}
}

func (m matrix) transposed() matrix {
	return matrix{{m[0][0], m[1][0], m[2][0]}, {m[0][1], m[1][1], m[2][1]}, {m[0][2], m[1][2], m[2][2]}}
}

func (m matrix) mul(n matrix) matrix {
	columns := n.transposed()
	return matrix{columns.apply(m[0]), columns.apply(m[1]), columns.apply(m[2])}
}

func (m matrix) inverse() matrix {
	return matrix{m[1].cross(m[2]), m[2].cross(m[0]), m[0].cross(m[1])}.transposed().times(1 / m.determinant())
}

// ridged makes a covariance invertible where hints are constant, zero or unpooled, and hardly changes it otherwise.
func (m matrix) ridged() matrix {
	const relative, least = 1e-5, 1e-30
	return m.plus(diagonal(m[0][0]+least*m[1][1], m[1][1], m[2][2]+least*m[1][1]).times(relative))
}
