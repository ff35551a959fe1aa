"""Handwritten digits: the UCI optical digits set by E. Alpaydin and C. Kaynak, which ships with scikit-learn."""

from sklearn.datasets import load_digits
from sklearn.model_selection import train_test_split

TRAIN_IMAGES, TEST_IMAGES, TRAIN_DIGITS, TEST_DIGITS = train_test_split(
    *load_digits(return_X_y=True), test_size=0.4, random_state=0
)
