//! BLS signatures, for votes and for the leader's VRF output.
//!
//! Many signatures of one digest add up to one, and a key has only one signature of any digest.

use std::borrow::Borrow;
use std::fmt;
use std::io::{self, Read, Write};
use std::sync::{Arc, LazyLock, OnceLock};

use blst::{BLST_ERROR, MultiPoint, Pairing, blst_fp12, blst_p2_affine, min_sig};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, memo};

const SIGNING: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A batch with a false signature passes once in 2^128 tries.
const WEIGHT_BITS: usize = 128;

/// The negated generator of G2, which is the public key of the secret 1 with its sign bit flipped.
static MINUS_GENERATOR: LazyLock<blst_p2_affine> = LazyLock::new(|| {
    let one: [u8; 32] = std::array::from_fn(|index| u8::from(index == 31));
    let mut point = min_sig::SecretKey::from_bytes(&one).expect("1 is a secret key").sk_to_pk().compress();
    point[0] ^= 0x20;
    min_sig::PublicKey::uncompress(&point).expect("a point's negation is a point").into()
});

/// A simulation sees each signature made, so it needs a pairing only for one that is not what it is said to be.
const MADE_BY: &str = "made by";
type Makers = Vec<(VotingKey, Hash)>;

#[derive(Clone)]
pub struct VotingSecret(min_sig::SecretKey);

/// A public key. Decoding the point is dear and most keys are never used, so it is done once, on first use.
#[derive(Clone)]
pub struct VotingKey(Arc<([u8; 96], LazyPoint)>);

type LazyPoint = OnceLock<Option<Box<min_sig::PublicKey>>>;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlsSignature(pub [u8; 48]);

/// A signature with its point, if it is one. It has not been checked, but can be added to many sums at little cost.
#[derive(Clone, Copy)]
pub struct DecodedSignature(BlsSignature, Option<min_sig::Signature>);

impl<S: Borrow<BlsSignature>> From<S> for DecodedSignature {
    fn from(signature: S) -> Self {
        Self(*signature.borrow(), signature.borrow().point())
    }
}

impl VotingSecret {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(min_sig::SecretKey::key_gen(&seed, &[]).expect("32 bytes are enough to make a key"))
    }

    pub fn key(&self) -> VotingKey {
        memo::of("key", &self.0.to_bytes(), || VotingKey::new(self.0.sk_to_pk().compress()))
    }

    pub fn sign(&self, digest: &Hash) -> BlsSignature {
        let sign = || BlsSignature(self.0.sign(&digest.0, SIGNING, &[]).compress());
        let signature = memo::of("sign", &(self.0.to_bytes(), digest), sign);
        memo::note(MADE_BY, &signature, || Some::<Makers>(vec![(self.key(), *digest)]));
        signature
    }

    pub fn prove_possession(&self) -> BlsSignature {
        BlsSignature(self.0.sign(self.key().bytes(), POSSESSION, &[]).compress())
    }
}

impl VotingKey {
    fn new(bytes: [u8; 96]) -> Self {
        Self(Arc::new((bytes, OnceLock::new())))
    }

    /// Stands where there is no voter. It is no point, so nothing verifies against it.
    pub(crate) fn none() -> Self {
        Self::new([0; 96])
    }

    pub fn bytes(&self) -> &[u8; 96] {
        &self.0.0
    }

    fn point(&self) -> Option<&min_sig::PublicKey> {
        self.0.1.get_or_init(|| min_sig::PublicKey::uncompress(self.bytes()).ok().map(Box::new)).as_deref()
    }

    /// Does now what the key's first use would have to.
    pub fn decode_ahead(&self) {
        memo::of("decoded", self, || self.point().is_some());
    }

    /// No key may enter the registry without this: a key made from other keys could forge their aggregate.
    pub fn is_possessed(&self, proof: &BlsSignature) -> bool {
        memo::of("is possessed", &(self, proof), || {
            self.point().zip(proof.point()).is_some_and(|(key, proof)| {
                proof.verify(true, self.bytes(), POSSESSION, &[], key, true) == BLST_ERROR::BLST_SUCCESS
            })
        })
    }
}

impl BlsSignature {
    /// Stands where nothing was signed, as in genesis. It never verifies.
    pub const NONE: Self = Self([0; 48]);

    fn point(&self) -> Option<min_sig::Signature> {
        memo::of("point", self, || min_sig::Signature::uncompress(&self.0).ok())
    }

    /// Adds signatures up without checking them. Returns nothing if one is not even a point.
    pub fn aggregate(parts: impl IntoIterator<Item: Into<DecodedSignature>>) -> Option<Self> {
        let parts: Vec<DecodedSignature> = parts.into_iter().map(Into::into).collect();
        let points = parts.iter().map(|part| part.1).collect::<Option<Vec<_>>>()?;
        let sum = Self((!points.is_empty()).then(|| points.add())?.to_signature().compress());
        memo::note(MADE_BY, &sum, || {
            let makers = parts.iter().map(|part| memo::recall::<Makers>(MADE_BY, &part.0));
            makers.collect::<Option<Vec<_>>>().map(|makers| makers.concat())
        });
        Some(sum)
    }

    /// Whether this is the sum of exactly these keys' signatures of `digest`.
    pub fn is_by<'a>(&self, keys: impl IntoIterator<Item = &'a VotingKey>, digest: &Hash) -> bool {
        let keys: Vec<_> = keys.into_iter().collect();
        let check = || all_hold(&[(*self, keys.clone(), *digest)]).is_some();
        self.was_seen_made_by(&keys, digest) || memo::of("is by", &(self, &keys, digest), check)
    }

    fn was_seen_made_by(&self, keys: &[&VotingKey], digest: &Hash) -> bool {
        let is_theirs =
            |made: Makers| made.iter().map(|(key, of)| (key, of)).eq(keys.iter().map(|key| (*key, digest)));
        memo::recall(MADE_BY, self).is_some_and(is_theirs)
    }

    /// Whether each [`Self::is_by`] its keys. All after the first cost half as much.
    pub fn are_by(claims: &[(Self, Vec<&VotingKey>, Hash)]) -> bool {
        match claims {
            [(signature, keys, digest)] => signature.is_by(keys.iter().copied(), digest),
            _ if claims.iter().all(|(signature, keys, digest)| signature.was_seen_made_by(keys, digest)) => {
                true
            }
            _ => all_hold(claims).is_some(),
        }
    }
}

/// Checks that the product of `e(weight * H(digest), keys)` over all claims is `e(sum of weight * signature, G2)`.
/// All the pairs share one Miller loop's squarings, and one final exponentiation.
///
/// The weights are a hash of all the claims, so no one can choose errors that cancel. The first claim's weight is 1,
/// since an error there alone has nothing to cancel it.
fn all_hold(claims: &[(BlsSignature, Vec<&VotingKey>, Hash)]) -> Option<()> {
    // G1's cofactor has small factors, so a stray component could vanish from the sum. Each point is checked alone.
    let points =
        claims.iter().map(|(signature, ..)| signature.point().filter(|it| it.validate(true).is_ok()));
    let points = points.collect::<Option<Vec<_>>>()?;
    let (first, others) = points.split_first()?;
    let mut sum = min_sig::AggregateSignature::from_signature(first);
    let mut weights = vec![0; others.len() * WEIGHT_BITS / 8];
    if !others.is_empty() {
        blake3::Hasher::new_keyed(&Hash::of("weights", claims).0).finalize_xof().fill(&mut weights);
        sum.add_aggregate(&others.mult(&weights, WEIGHT_BITS));
    }
    let mut pairing = Pairing::new(true, SIGNING);
    // The library takes a weight of no bits as 1, and `()` as no signature.
    let weights = std::iter::once(&[][..]).chain(weights.chunks(WEIGHT_BITS / 8));
    for ((_, keys, digest), weight) in claims.iter().zip(weights) {
        let key = blst_p2_affine::from(sum_of(keys)?);
        let added =
            pairing.mul_n_aggregate(&key, false, &(), false, weight, 8 * weight.len(), &digest.0, &[]);
        (added == BLST_ERROR::BLST_SUCCESS).then_some(())?;
    }
    pairing.raw_aggregate(&MINUS_GENERATOR, &sum.to_signature().into());
    (pairing.as_fp12().final_exp() == blst_fp12::default()).then_some(())
}

/// Added all at once, keys share their divisions.
fn sum_of(keys: &[&VotingKey]) -> Option<min_sig::PublicKey> {
    let points = keys.iter().map(|key| key.point().copied()).collect::<Option<Vec<_>>>()?;
    (!points.is_empty()).then(|| points.add().to_public_key())
}

impl PartialEq for VotingKey {
    fn eq(&self, other: &Self) -> bool {
        self.bytes() == other.bytes()
    }
}

impl Eq for VotingKey {}

impl BorshSerialize for VotingKey {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.bytes())
    }
}

impl BorshDeserialize for VotingKey {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(Self::new)
    }
}

impl fmt::Debug for VotingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.bytes()[..4]))
    }
}

impl fmt::Debug for BlsSignature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

impl fmt::Debug for VotingSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the secret key of {:?}", self.key())
    }
}
