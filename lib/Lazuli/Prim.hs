{-# LANGUAGE NoImplicitPrelude #-}

-- | The types that the compiler knows, and the primitives of src/base/primitives.def at those types.
module Lazuli.Prim where

data Int
newtype Word = WordOf Int
newtype Word64 = Word64Of Int
newtype Char = CharOf Int

-- A Float is held in the low half of a Double.
data Double
data Float

-- | An object that only primitives look into.
data Bytes

-- | One that holds the elements of an array.
newtype Items a = ItemsOf Bytes

data Bool = False | True

-- | A value that has been found but not evaluated.
data Box a = Box a

-- | Big holds only what Small cannot.
data Integer = Small !Int | Big !Bytes

-- | The solver decides which types it holds for, and gives them all this instance.
class Coercible a b

instance Coercible a b

-- | The library has no other conversion, and so cannot show the optimiser a value under a false type.
foreign import prim "Coerce" coerce :: Coercible a b => a -> b

foreign import prim "Lazy" lazy :: a -> a
foreign import prim "Spark" spark :: a -> Int
foreign import prim "SparkedList" sparkedList :: Int -> Int
foreign import prim "SparkHere" sparkHere :: a -> Int
foreign import prim "Raise" raise :: Bytes -> a
foreign import prim "ChooseIfLess" chooseIfLess :: Int -> Int -> a -> a -> Box a
foreign import prim "ConstructorIndex" constructorIndex :: a -> Int

foreign import prim "Add" addInt :: Int -> Int -> Int
foreign import prim "Sub" subInt :: Int -> Int -> Int
foreign import prim "Mul" mulInt :: Int -> Int -> Int
foreign import prim "And" andInt :: Int -> Int -> Int
foreign import prim "Or" orInt :: Int -> Int -> Int
foreign import prim "Xor" xorInt :: Int -> Int -> Int
foreign import prim "ShiftLeft" shiftLeft :: Int -> Int -> Int
foreign import prim "ShiftRight" shiftRight :: Int -> Int -> Int
foreign import prim "ShiftRightUnsigned" shiftRightUnsigned :: Int -> Int -> Int
foreign import prim "Max" maxOfInts :: Int -> Int -> Int
foreign import prim "Min" minOfInts :: Int -> Int -> Int
foreign import prim "PopCount" countOnes :: Int -> Int
foreign import prim "LeadingZeros" leadingZeros :: Int -> Int
foreign import prim "TrailingZeros" trailingZeros :: Int -> Int
foreign import prim "Eq" eqInt :: Int -> Int -> Bool
foreign import prim "Ne" neInt :: Int -> Int -> Bool
foreign import prim "Lt" ltInt :: Int -> Int -> Bool
foreign import prim "Le" leInt :: Int -> Int -> Bool
foreign import prim "LtUnsigned" ltUnsigned :: Int -> Int -> Bool
foreign import prim "LeUnsigned" leUnsigned :: Int -> Int -> Bool
foreign import prim "AddOverflows" addOverflows :: Int -> Int -> Bool
foreign import prim "SubOverflows" subOverflows :: Int -> Int -> Bool
foreign import prim "MulOverflows" mulOverflows :: Int -> Int -> Bool
foreign import prim "Quot" quotInt :: Int -> Int -> Int
foreign import prim "Rem" remInt :: Int -> Int -> Int
foreign import prim "QuotUnsigned" quotUnsigned :: Int -> Int -> Int
foreign import prim "RemUnsigned" remUnsigned :: Int -> Int -> Int

foreign import prim "DoubleAdd" addDouble :: Double -> Double -> Double
foreign import prim "DoubleSub" subDouble :: Double -> Double -> Double
foreign import prim "DoubleMul" mulDouble :: Double -> Double -> Double
foreign import prim "DoubleDiv" divDouble :: Double -> Double -> Double
foreign import prim "DoubleFma" fmaDouble :: Double -> Double -> Double -> Double
foreign import prim "DoubleNegate" negateDouble :: Double -> Double
foreign import prim "DoubleAbs" absDouble :: Double -> Double
foreign import prim "DoubleSqrt" sqrtDouble :: Double -> Double
foreign import prim "DoubleToFloat" narrow :: Double -> Float
foreign import prim "FloatToDouble" widen :: Float -> Double
foreign import prim "FloatAdd" addFloat :: Float -> Float -> Float
foreign import prim "FloatSub" subFloat :: Float -> Float -> Float
foreign import prim "FloatMul" mulFloat :: Float -> Float -> Float
foreign import prim "FloatDiv" divFloat :: Float -> Float -> Float
foreign import prim "FloatEq" eqFloat :: Float -> Float -> Bool
foreign import prim "FloatLt" ltFloat :: Float -> Float -> Bool
foreign import prim "FloatLe" leFloat :: Float -> Float -> Bool
foreign import prim "BitsToDouble" bitsToFloat :: Int -> Float
foreign import prim "DoubleToBits" floatToBits :: Float -> Int
foreign import prim "DoubleEq" eqDouble :: Double -> Double -> Bool
foreign import prim "DoubleLt" ltDouble :: Double -> Double -> Bool
foreign import prim "DoubleLe" leDouble :: Double -> Double -> Bool
foreign import prim "IntToDouble" intToDouble :: Int -> Double
foreign import prim "IntToFloat" intToFloat :: Int -> Float
foreign import prim "BitsToDouble" bitsToDouble :: Int -> Double
foreign import prim "DoubleToInt" doubleToInt :: Double -> Int
foreign import prim "DoubleToBits" doubleToBits :: Double -> Int
foreign import prim "DoubleDigits" doubleDigits :: Double -> Bytes
foreign import prim "FloatDigits" floatDigitBytes :: Float -> Bytes

foreign import prim "ArrayNew" newItems :: Int -> a -> Items a
foreign import prim "ArrayCopy" copyItems :: Items a -> Items a
foreign import prim "ArrayWrite" writeItem :: Items a -> Int -> a -> Items a
foreign import prim "ArrayRead" readItem :: Items a -> Int -> Box a
foreign import prim "ArrayIndex" indexItem :: Items a -> Int -> Box a
foreign import prim "ArrayLength" itemCount :: Items a -> Int
foreign import prim "BytesLength" bytesLength :: Bytes -> Int
foreign import prim "BytesNew" newBytes :: Int -> Bytes
foreign import prim "BytesWrite" writeByte :: Bytes -> Int -> Int -> Bytes
foreign import prim "BytesIndex" indexByte :: Bytes -> Int -> Int
foreign import prim "BytesCopy" copyBytes :: Bytes -> Bytes
foreign import prim "BytesMove" moveBytes :: Bytes -> Int -> Bytes -> Int -> Int -> Bytes
foreign import prim "BytesIndex16" index16 :: Bytes -> Int -> Int
foreign import prim "BytesIndex32" index32 :: Bytes -> Int -> Int
foreign import prim "BytesIndex64" index64 :: Bytes -> Int -> Int
foreign import prim "BytesWrite16" write16 :: Bytes -> Int -> Int -> Bytes
foreign import prim "BytesWrite32" write32 :: Bytes -> Int -> Int -> Bytes
foreign import prim "BytesWrite64" write64 :: Bytes -> Int -> Int -> Bytes

foreign import prim "IntegerAdd" integerAdd :: Integer -> Integer -> Integer
foreign import prim "IntegerSub" integerSub :: Integer -> Integer -> Integer
foreign import prim "IntegerMul" integerMul :: Integer -> Integer -> Integer
foreign import prim "IntegerQuot" integerQuot :: Integer -> Integer -> Integer
foreign import prim "IntegerRem" integerRem :: Integer -> Integer -> Integer
foreign import prim "IntegerDiv" integerDiv :: Integer -> Integer -> Integer
foreign import prim "IntegerMod" integerMod :: Integer -> Integer -> Integer
foreign import prim "IntegerGcd" integerGcd :: Integer -> Integer -> Integer
foreign import prim "IntegerAnd" integerAnd :: Integer -> Integer -> Integer
foreign import prim "IntegerOr" integerOr :: Integer -> Integer -> Integer
foreign import prim "IntegerXor" integerXor :: Integer -> Integer -> Integer
foreign import prim "IntegerCompare" integerCompare :: Integer -> Integer -> Int
foreign import prim "IntegerShift" integerShift :: Integer -> Int -> Integer
foreign import prim "IntegerToWord" integerToWord :: Integer -> Int
foreign import prim "IntegerPopCount" integerPopCount :: Integer -> Int
foreign import prim "IntegerLog2" integerLog2 :: Integer -> Int
foreign import prim "IntegerShow" integerShow :: Integer -> Bytes
foreign import prim "IntegerRead" readInteger :: Bytes -> Integer
foreign import prim "IntegerEncodeDouble" encodeDouble :: Integer -> Int -> Double

foreign import prim "Coerce" ord :: Char -> Int
foreign import prim "Coerce" unsafeChr :: Int -> Char
foreign import prim "CharCategory" charCategory :: Char -> Int
foreign import prim "CharToUpper" charToUpper :: Char -> Char
foreign import prim "CharToLower" charToLower :: Char -> Char
foreign import prim "CharToTitle" charToTitle :: Char -> Char

foreign import prim "ArgumentCount" argumentCount :: Int -> Int
foreign import prim "Argument" argument :: Int -> Bytes
foreign import prim "InputChunk" inputChunk :: Int -> Bytes
foreign import prim "PutChar" emitChar :: Char -> Int -> Int
foreign import prim "PutAscii" emitAscii :: Int -> Int -> Int
foreign import prim "PutBytes" emitBytes :: Bytes -> Int -> Int
foreign import prim "FileNumber" fileNumber :: Bytes -> Int
foreign import prim "FileChunk" fileChunk :: Int -> Bytes
foreign import prim "WriteLog" emitLog :: Bytes -> Int -> Int
foreign import prim "Exit" exit :: Int -> Int

foreign import prim "BoardOpen" boardOpen :: a -> Int
foreign import prim "BoardClose" boardClose :: Int -> a -> Int
foreign import prim "BoardOffer" boardOffer :: Int -> Bytes -> Bytes
foreign import prim "BoardTurn" boardTurn :: Int -> Int -> Int
foreign import prim "BoardBound" boardBound :: Int -> Int -> Int
foreign import prim "BoardShow" boardShow :: Int -> Bytes -> Int
foreign import prim "BoardSpend" boardSpend :: Int -> Int -> Int
foreign import prim "BoardIsShared" boardIsShared :: Int -> Int
foreign import prim "Attempt" attemptFor :: a -> Int -> Int
