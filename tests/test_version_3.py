"""All that release 0.2.0 stored or gave out means the same to this program. scripts/make-v3-fixture recorded it."""

from released import *

VERSION, WEBHOOK_PORT = 3, 9840
